# J47: heavy audits fail some payments

**Open.** If two busy accounts are read together ten times a second, payments between them can take seconds, and a few time out.

**In full.** If two busy accounts in different arcs are read together ten times a second, the slowest 1% of the payments between them take 1.4 to 4.8 s, and about one in 3,000 times out. Nothing is lost.

**Concerns** apps.

**Found by** a review of hot keys, in the simulator. On 16 more seeds, 269 of 5,006 payments failed. By the second run of 40,000 real peers it was 6 of 20,469, on 66 seeds.

**Cause.** Such reads and payments exclude each other in both arcs. In one trace a payment was refused ten times in 5 s, mostly at once, and nearly always by the same arc.
So that key probably counted as stalled, as in [R1200](R1200-waiting-votes-spread-an-outage.md), and older reads kept it locked in turn.

**What failed.** Calling a key stalled after 600 ms failed 76 of 1,218, against 81.

**Test.** `TestAuditsFailNoPayment`.
