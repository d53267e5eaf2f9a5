# LO1: reads wait for the payer's word

**Open.** A read of an account that is being paid waits an extra round trip, or 3 s if the payer dies just then.

**In full.** A read of an account that is being paid from another arc waits for the payer's word, up to a round trip longer than the arcs need. If the payer dies just then, it waits about 3 s.

**Concerns** apps.

**Cause.** It is the price of [taking attempts back](../taking-back.md). A yes that may be taken back decides nothing, so coordinators can no longer end an intent between themselves.

**Shows.** Beside a busy account that pays it once a second, 95% of a warm account's reads took 374 to 408 ms. The test's limit, which they used to keep, is 315.

**Not built.** The client could vouch for the first arc as soon as that has voted. It could then no longer take the attempt back, and the busy account would be frozen in most cuts.

**Test.** `TestAWarmAccountsReadersWaitOnlyAsLongAsItsArcsNeed` is marked.
