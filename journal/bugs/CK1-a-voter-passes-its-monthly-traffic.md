# CK1: a voter that nobody relieves passes its monthly traffic

**Open.** A voter passes its `--monthly-traffic` if no other peer can take its seat.

**In full.** A voter goes on sending and receiving past its `--monthly-traffic` if no other peer can take its seat. Its `status` shows the count.

**Concerns** volunteers.

**Found by** a reader of the manual, where one page said that the limit binds and another that such a peer still serves. One voter of four, with a limit of 1 MB that it had spent, took in over 1 MB more.

**Cause.** The meter only lowers what the peer offers, and a voter keeps a seat that has no taker, as in [KN15](KN15-a-voter-passes-its-capacity.md).

**Test.** `TestAVoterThatNobodyRelievesKeepsToItsMonthlyTraffic` is marked.

**Not tried.** The peer could fall silent at its limit. Its arcs would then bear one absence fewer until the month ends, and might lack their last copy.
It is the choice that KN15's file sets out, where a smaller cohort was tried and failed.
