# R351: a former cohort's restored homes served beside the present one

**Found by** a tester of the operator's tools, on real peers.

**Showed.** Four founders were backed up, lost their seats as the ring grew, and were later restored together. They ran their old epoch for as long as they were watched,
with the present cohort up and in reach. Clients read old values, and a third of their confirmed puts were lost. One founder noticed, and the other three went on.

**Cause.** A restart asked only the members that the old disk named. A holder looked its arc up only while it was not current. One that met the later cohort showed its fellows only its own history.

**Fix.** A voter that starts also asks the six nearest outsiders who holds the arc, and waits for them as for members. So it does for the nearer peers that they name, up to 16 in all. It asks the first 32 outsiders that it hears from, too.
One that halts at a fork shows its fellows the later cohort.

**Tests.** `internal/node/restored_former_test.go`.

**Cost.** A restarted voter can wait its 5 s for a silent outsider too. Up to 48 more lookups for each arc after a start.

**What failed.** At first any outsider's answer ended the wait. A tester of the fix found that peers which hold nothing answer from a directory up to ten minutes old, and lost 1 to 5 puts that way. With the hints followed, that script lost none of 42.
Asking an outsider every 30 s was built and taken out, since no test needed it: after a cut, the two cohorts' invitations already bring them together.

**Left.** If the backups name no outsider that is still in reach, the restored peers serve until one calls, which takes up to two minutes. They cannot tell that from a power cut of a ring that never grew, so it is [K3](K3-old-disks.md).
The tester's case is of that kind. Run again with the fix, it gave no stale read and lost 1 put of 138, before the first call, where it had given 55 and lost 59.
