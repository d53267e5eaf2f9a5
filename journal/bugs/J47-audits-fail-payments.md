# J47: heavy audits fail some payments

**Open.** If two busy accounts are read together ten times a second, up to a tenth of the payments between them time out.

**In full.** If two busy accounts in different arcs are read together ten times a second, up to a tenth of the payments between them time out. Nothing is lost.

**Concerns** apps.

**Found by** a review of hot keys, in the simulator. On 16 more seeds, 269 of 5,006 payments failed.

**Cause.** Not traced. Such reads and payments exclude each other in both arcs, so they probably deadlock as in [R1200](R1200-waiting-votes-spread-an-outage.md).

**What failed.** Calling a key stalled after 600 ms failed 76 of 1,218, against 81.

**Test.** `TestAuditsFailNoPayment`.
