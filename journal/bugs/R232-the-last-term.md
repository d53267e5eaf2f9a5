# R232: a voter could go round its successors for ever

**Showed.** By reading, and then in one voter's pacemaker. A captured cohort ends its terms up to a round or two before the largest number. A voter that only dials out, and bars every coordinator, then never leaves its loop, which serves all of its peer's arcs.

**Cause.** The loop ran while the term was at most a bound, and every number is at most the largest.

**Fix.** It counts turns.

**Test.** `TestAVoterThatShunsEverySuccessorGetsPastTheLastTerm`.

**Cost.** None.
