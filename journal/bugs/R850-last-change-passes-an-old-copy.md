# R850: the last change does not wait for a copy that began long before

**Fixed.** A nearer peer whose long copy ended 30 to 45 s after a voter died could have no vote until the next churn.

**Concerns** volunteers.

**How it showed.** `refill-scaled-26` with seed 7103 broke `settles` in one arc. The voters changed 7 s and 32 s after the last churn, and the copy ended at 39 s.

**Cause.** A copy was waited for only in its first 45 s. So the second change came as the dead voter's grace ended, and no third is allowed.

**Fix.** The last change that the window allows waits for every nearer peer that is copying, until the last call at 47 s. A dead voter can so keep its seat for 15 s longer, unless four are lost.

The first fix counted those 47 s only from the last churn. Peers on full links seem to come and go, so `refill-harsh` was then final after 70 s on two seeds. They now also count from the voter's death.

**Tests.** `TestTheLastChangeWaitsForACopyThatBeganLongAgo` and `TestNoDeadVoterWaitsPastItsOwnLastCallForSuchACopy`.
