# R331: a captured arc with an app's key can fill its holders' disks

**Open.** A captured arc that has an app's key can overfill its holders' disks with writes, until an hour after the key is revoked.

**Past the bound.** A captured arc that also has an app's key can fill its holders' disks, past their capacities, until an hour after they learn that the key is revoked. Their other arcs can then be `full`.

**Concerns** volunteers.

**How it showed.** The author of [R250's fix](R250-voter-behind-for-good.md) found it by reading. In a test, a peer with a budget of 4 MB then took all of the 48 MiB that it was sent.

**Cause.** Blocks whose entries apps have signed are held only to their quotas, whether voted for or fetched. A captured arc can forge the counts behind those. The test's card has no quota, which comes to the same.

**Test.** `TestACapturedArcWithAnAppsKeyCannotGrowWithoutEnd`, marked. `TestAHolderThatACapturedArcOverfillsKeepsItsOtherArc`.

**Tried, and undone.** In 44d5c13 a peer counted what committed blocks added past an arc's room. After a leeway of a sixteenth of its budget, and at least 32 MiB, it neither voted for, proposed nor fetched a block that added more.
Rings with fewer peers than three cohorts have voters were exempt. That passed the test, but stopped honest arcs: [R400](R400-small-voter-stops.md), which also says why no bound at the holder alone can be sound.

A narrower rule was tried too: a peer fetched no block of an arc that had twice its budget, if it had another arc to harm. The marked test and R400's passed, but only because their small voter never falls behind.
In a ring of four peers and two arcs, that voter was stopped for three writes of 1 MiB. It never caught up, and the arc failed a read with one other voter absent. Without the rule it served. A captured arc could also have the peer vote for its blocks.

**Rejected.** Stopping at the room itself brings R250 back. Counting each app against its card bounds little, since a quota can be as large as a phone's budget.

**What ends it.** Revoking the app's key. A holder still runs fetched blocks of that key for an hour after it learns of that. Marks of made-up apps' requests need no key: [PC27](PC27-marks-of-made-up-apps-pass-the-room.md).

**Since then** a holder [stops before its disk ends](CR7b-blocks-past-the-disks-end.md), so it no longer exits. A lower bound cannot pass both tests: the marked one allows under ten times the budget, and R400's need an honest voter to grow tenfold.
