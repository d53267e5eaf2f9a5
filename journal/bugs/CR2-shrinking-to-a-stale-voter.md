# CR2: a cohort shrank to a voter that was far behind

**Found by** a tester of the core, on four real peers.

**Showed.** A metered voter was cut off while an app saved 42 MB and the other three ran `leave`. A second after the cut healed it was the only voter, at height 10 of 96, and it copied for ever.

**Cause.** A voter that declines or is leaving said that it still votes, however far behind it was. That answer has no height for the asker to judge.

**Fix.** It says so only within four blocks of the height in the question. [HO3](HO3-handoff-to-laggards.md)'s second guard covers it too.

**Test.** `TestACohortDoesNotShrinkToAnUnwillingVoterThatLags`.

**Cost.** Such a `leave` waits until that voter has caught up.
