# R241: voters that answered first could erase an arc's past

**Showed.** Two liars of seven said at once that the arc had no milestones, and most honest voters were on slow lines. A newcomer kept 13 of about 2,000, for good.
Likewise a holder gave up saved writes when one restored voter denied its block, one could not tell, and the third was late.

**Cause.** An inquiry ended 3 s after f + 1 answers, of which f can be lies.

**Fix.** It ends then only if more than 2f have answered, and otherwise three minutes later. A holder that nobody contradicts still goes on after 3 s, since one of those heard is honest.

**Tests.** `TestLiarsCannotMakeANewcomerForgetTheArcsPast`, `TestAHolderWaitsForMoreVotersOnceOneContradictsIt`. `TestANewcomerOnASlowLineGetsTheArcsPastOnce` bounds the repeats.

**Cost.** A liar can hold a sleeper back for three minutes, if the honest voters cannot tell and some are down.

Three minutes proved too short: see [R270](R270-a-denial-that-lapsed.md) and [R272](R272-a-cut-erases-the-past.md).
