# R331: a captured arc with an app's key could fill its holders' disks

**How it showed.** The author of [R250's fix](bug-R250-voter-behind-for-good.md) found it by reading. In a test, a peer with a budget of 4 MB then took all of the 48 MiB that it was sent.

**Cause.** Blocks whose entries apps had signed were held only to their quotas, whether voted for or fetched. A captured arc can forge the counts behind those. The test's card has no quota, which comes to the same.

**Fix.** A peer counts what committed blocks add past an arc's room, and keeps the count through a restart. After a leeway of a sixteenth of its budget, and at least 32 MiB, it neither votes for, proposes nor fetches a block that adds more.
Blocks that say that the arc is full get as much again, and at least 64 MiB. An arc that is within its share by width is never stopped. Since a cohort can hide its size, an arc is weighed again as blocks are written.

**Tests.** `TestACapturedArcWithAnAppsKeyCannotGrowWithoutEnd` failed before. `TestAVoterThatIsNeverRelievedStopsAtItsLeewayAndTheArcGoesOn` has votes and proposals, and `room/signed_test.go` restarts and a hidden size.

**Cost.** To a voter, an honest arc that cannot replace it looks like a captured one. So such a voter now stops, where it used to pass its capacity without end, and its arc bears one fault fewer until it is replaced or given room.
If every voter that accepts connections stops so, the arc takes only writes that add nothing. A peer reads an arc through after a start, once blocks have written a 256th of its budget, and again whenever they have written a leeway and a quarter of the arc.
Past its room, each change costs one more read.

**Limits.** A ring with fewer peers than three cohorts have voters is exempt, since it may need every vote. The leeways come out of what is kept for the other arcs, and on a budget of under 1 GiB, or beside many arcs, can be all of it.
An arc that hides its size gets about two leeways more, and one that does so within its room a 256th of the budget for each restart.

**Rejected.** Stopping at the room itself brings R250 back. Counting each app against its card bounds little, since a quota can be as large as a phone's budget.
