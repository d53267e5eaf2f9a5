# R272: liars and a cut could still erase a newcomer's milestones

**Showed.** Two liars of seven said that the arc had no past, and the newcomer heard only two others for a quarter of an hour. It kept 2 of about 2,000 milestones, for good.

**Cause.** The fix of [R241](R241-quick-liars-erase-the-past.md) took the past to be complete after three minutes, whoever had answered.

**Fix.** It then stores what is agreed, but goes on asking the silent until more than 2f have answered.

**Tests.** `TestANewcomerGetsTheArcsPastAfterALongCut`. `TestANewcomerKeepsThePastThatFewVotersAgreeOn` shows that silence does not cost it the past.

**Cost.** Until that many answer, it fetches the past again after each handoff and start.
