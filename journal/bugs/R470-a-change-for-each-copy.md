# R470: with no standby left, each copy that ends makes a change of its own

**Fixed.** If several dead voters waited for copies because no standby was left, each was replaced as a copy ended, so the arc's keys could change owners more than twice.

**Concerns** stewards.

**How it showed.** [`home-refill`](../quiet-ends.md) with seed 7101, on 0e599bb, broke `cohort_changes` in two arcs of 32.

**Fix.** One change [seats all the newcomers](../seat-first.md), and each begins to vote when its copy ends. Holding a change until every seat had a ready taker was rejected, since a liar need never end its copy.

**Test.** `TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne`.

**Since then** [seat first has gone](../one-rule-for-seats.md), and this is open again as part of [E32](E32-a-seat-without-a-vote.md).
