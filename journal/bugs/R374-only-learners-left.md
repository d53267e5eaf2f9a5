# R374: an arc whose only copies are learners' cannot be recovered

**Open.** `recover` cannot use a learner's copy when all of the arc's voters and standbys are gone.

**In full.** If all of an arc's voters and standbys are gone, `recover` cannot use a learner's copy.

**Concerns** stewards.

**Found by** a tester of the operator's tools.

**Shows.** With every voter and standby of an arc gone, learners still had its copy, and their `status` advised `recover`. That answered "no holder".

**Cause.** Only a member's statement counts, and only members get seats. Nothing that the cohort has signed names its learners.

**Fix.** None. The error now says that a learner's copy cannot be used. Using one needs statements that carry a card, a way to find learners, and a rule for which get seats, since any admitted peer could claim to be one.
That was not tried: it changes what stewards check offline, and a mistake would let strangers take an arc. It is a case of [R85](R85-no-holder-left.md) in which the data still exists.

**Test.** `TestAnArcCanBeRecoveredFromALearnersCopy`, marked, and `TestALoneLearnerGivesNoStatementAndKeepsItsCopy`.

**Looked at again.** No small fix is sound. A learner's blocks can be verified, but the new cohort is made of the survivors, so whoever has once copied the arc would get its seats.
Seating other peers instead needs a recovery whose voters hold no copy, which is a new protocol.
