# OP30: an accepted outage gave lost writes' versions out again

**Open.** Versions are given out twice if most of an arc's disks went back, and the stewards accept the outage. Use `recover --accept-loss` instead.

**Past the bound.** If a super-majority of an arc's disks go back to snapshots and their machines reboot, and the stewards then accept the outage for a missing member, the lost writes' versions are given out again. A stale `--if-version` can then pass, and a cursor can miss changes. `recover --accept-loss`, which the manual gives for restored disks, has no such fault.

**Concerns** saved data.

**Found by** a tester of the operators' tools, on real processes with ext4 images, 2 times of 2.

**Showed.** Every voter's disk went back with no reboot. The arc waited, and the stewards ran `checkpoint --accept-outage`, as `status` advised. A put under a version from before the restore then overwrote a newer value.
A cursor got no reset, and missed later writes for good. A gateway that had seen the lost writes stayed `unavailable`, and `recover` refused to help it.

**Cause.** An accepted outage resumes the same generation at the old height. Only a recovery leaps, resets cursors and frees clients.

**Fix.** An accepted outage gives up members, and no longer writes that a voter knows to be lost. One whose witness shows that its disk went back still needs more than f seated voters. Otherwise only `recover --accept-loss` ends its wait, and `status` says so.
`models/lapse.pml` came first. It holds, and refutes the old rule.

**Tests.** `TestDisksThatAreKnownToBeOldGiveNoVersionOutAgain` failed before. `TestAnAcceptedOutageSeatsAnOldDiskBesideMoreThanFOthers` guards the other side. `TestOldDisksThatRebootedGiveNoVersionOutAgain` is marked.

**Cost.** Such an arc needs a recovery, which a majority of the council signs twice, where one checkpoint did.

**What is left.** After a reboot no peer can tell such a disk from one that only lost power, as in [K3](K3-old-disks.md). Every accepted outage could leap as a recovery does.
That changes what voters compute, in arcs that cannot first agree on new rules, and resets every cursor after a power cut that lost nothing.

**Tried, and not kept** (`experiments/open-bugs/outage-by-recovery.patch`). No accepted outage seats a voter that doubts its disk, unless more than f others are seated. The arc then needs `recover --accept-loss`, which leaps, and voters compute nothing new.
It is two lines. The marked test passes once it recovers the arc. But 7 of the 11 simulated tests that accept an outage then fail, since their arcs stay out: every wide power cut that takes one member for good would need that recovery.
That is one arc at a time, and resets each cursor, to guard against a restore that the manual already sends to `recover`.
