# K3: restored homes outvoted the holders that had the saved writes

**Open.** An arc serves older data, and loses saved writes, if all of its holders go back to snapshots and reboot, or most do with their machines' memory.

**Past the bound.** If every member of an arc's cohort, or of a former one, goes back to a snapshot of its disk and some witness fails to show it, as after a reboot, the arc serves the older state and loses saved writes. So it does if a super-majority go back, and a majority take their machines' memory back too. Only [clients that remember](R440-clocks-restored-too.md) the newer state refuse it.

**Concerns** saved data.

**Fixed in part.** A home that was copied or restored [notices that](../noticing-copied-homes.md), and starts as a peer that has lost its vote history. An arc with too many such voters refuses until the stewards recover it.

**Showed,** also as G5. With 13 of 19 homes restored at once, a read proved the old value while the other holders were up at a 400 ms round trip. So it did with
only the standbys sound, and for a client that held a later receipt. When sound holders came back, nobody warned, and the arc stopped or lost the write.

**Cause.** A restart ended 20 ms after the q-th answer, and restored voters counted each other. Standbys were not asked. Votes, reads and timeouts were signed
beside a true commit certificate from above the root. Nothing compared a certificate with what was committed, and a client remembered no height.

**First fix,** which still guards against restores that go unnoticed.

| Case | Now |
|---|---|
| A sound holder is slow, or is a standby | A voter waits up to 5 s for every member that is not down. Standbys and blank or halted voters answer with a *sighting*: the same record under another signing purpose, so that it never counts towards q |
| A later commit or epoch is known | `safety` signs no vote or read below a commit that it has checked, and no timeout during a restart. A restart does not end in an epoch that is known to be over |
| Sound holders return late | A conflicting certificate halts the holder, as a steward's order would. It is stored, shown to the members, and `status` warns. `recover` is the way out |
| Only a client knows | `Read` and `Submit` carry `Seen`: a height, taken from receipts and from versions, and the last receipt's block. A holder that lacks it refuses |

**Tests.** `restored*_test.go` in `internal/node`; three in `safety/restart_test.go`, each with a planted removal. On real processes, with 7 voters restored and the standbys up, the read
gave the saved value. With 5 restored and the rest paused it gave the old one, and once all were back the arc refused and warned.

**Cost.** A restarted voter signs up to 5 s later if a member is silent and not yet known to be down. Standbys of the last release never answer, so during an upgrade each restart
takes that long. Requests are about 45 bytes longer under rules 5. One holder with true proof of a fork stops the whole arc.

**Not taken.** Ending the wait once f + 1 voters answer that did not restart: they may be the ones that missed the write. A floor that voters check when they sign reads: one app's false
floor would fail the round for all. Comparing heights alone: a restart's empty blocks soon pass them.

If the sound holders are at most f and have pruned the blocks, the arc refuses and the restored voters warn: too few can vouch for a copy.

## When nobody knows better

With every home restored, or a former cohort's alone, new clients still got the older state. The argument below seemed to rule out a fix, but it takes the two runs' disks to be the same, and a file system tells a copy from its original.

**Tests.** `TestAnArcWhoseHomesAreAllRestoredRefusesUntilItIsRecovered`, `TestMovedCountsOnceThoughItIsLeftOnTheCommandLine`, `TestACopyIsNoticedOnce`, `TestABackupOfTheLastMinuteThatIsWrittenIntoACrashedRunsMarkIsNoticed`, `TestNoCrashWhileTheMarkIsRemadeHidesACopyOrFeignsOne`, and ringstress's `formeralone`.

## What is left

A snapshot leaves no difference from a power cut for a peer to see.
The same goes for a file system with no birth times, a backup that is started with `--moved`, and the original of a home that was moved, which copying does not change. A backup from before this release passes too: no birth was noted in it, and an earlier release's files must open.

Two narrower cases are of that kind. A backup of a running peer's last minute that is written into the very files that its crash left is noticed by [an attribute that it leaves behind](../noticing-copied-homes.md#backups-that-are-written-over-the-old-files).
It passes off Linux, where the peer sets none, on a file system with none, or if the tool deletes those too, as `rsync --inplace -X` does. The files then differ from the crash's only in change times, which `chown` moves too. A new mark at every sync would close that, for a second sync in each vote.
And a `--moved` that is left in a unit counts again if both of its notes are lost, as when a backup from before the move is restored on a new machine. That is the first move over again, byte for byte.

Take q voters that lack a saved write, with no sound holder or informed client to be heard. Call that run A. In run B the write was never made, those voters lost power at the
instant of the backup, and the other members are dead. B is within the bound, so the arc must serve the old value there. Each voter's disk and every message that it gets
are the same in both, and so is what it does. The argument holds, with three things that it leaves out:

- *The clock.* A backup is older than now, but so is the disk of a peer that was switched off. Refusing after some time would stop B, and would miss a young backup.
- *Other arcs and former members.* They may hold a later cohort or a certificate. Once a peer hears of one it stops, as above. In a ring of one arc, or with no handoff since the backup, they have nothing.
- *State outside the home,* such as a counter in a TPM. That would tell, but not for a machine that is restored whole, and volunteers' machines offer none in common.

`TestASavedWriteOutlivesTheRestoreOfEveryHome` shows the snapshots' case, and is marked. A smaller gap is of the same kind: a client forgets what it has seen when its process ends.

The argument's weak step is that the arc *must* serve in run B. It now [waits for every member](../waiting-after-a-power-cut.md), or for the stewards. What stays is the run in which every witness goes back, which is the marked test.
A machine that resumes from a snapshot of its memory has, byte for byte, the state of one that was paused.

Keeping copies instead of giving them up ([R32](R32-backups-of-an-earlier-epoch.md)) does not reach this case, since no disk that can be heard has the write.

**Tests of the wait.** `TestRestoredVotersWaitForTheLastHolderOfASavedWrite`, `TestOnlyANewCheckpointEndsTheWaitForAMemberThatAPowerCutTook`, `TestOnlyAWitnessInMemoryVouchesForADisk`.

**What failed.** At first a standby that had itself restarted showed no certificate, since only a vote saves one. It now shows that of its last commit. Voters that waited together also probed each other ten times a second.

## When no member has a witness

A reviewer held that the arc could wait for the stewards whenever no member has a witness. That was built in two strengths.

| A voter also needs one that is seated | Result |
|---|---|
| if its witness shows that its disk went back | **Taken.** A return of every disk with no reboot, as with LVM or ZFS, now waits for [a recovery](OP30-an-accepted-outage-repeated-versions.md). No sound run looks like that. It waits even beside sound standbys, whose answers do not say that they are sound, and then loses nothing that they have |
| after any reboot | Not taken. It broke 8 tests of the node, among them `TestWholeRingSurvivesPowerLoss` and the power cuts at each step of a handoff and a split |

The second leaves every arc out after a power cut of the whole ring, with every holder back and every write on its disk, until a council signs. So would each restart of a ring on a system with no witness.
The brief has saved writes survive any restart, with no central party. And the wait saves no write, since no disk has it: the stewards know no more than the voters, unless they made the snapshots.
One who did has a way to say so, which is to delete `data.synced`. Only for a former cohort would it help, and there the voters already ask their neighbours.

A tester of that fix found [three more runs](FL1-three-ways-round-the-wait.md) in which the witness showed nothing. [FN1](FN1-disks-from-before-an-accepted-outage.md) and [FN2](FN2-a-stopped-voter-ends-the-wait.md) were two more ways round that wait. Since FN2's fix, more than f must be seated.

Voters of version 0.4 doubted nothing, and answered as a sound voter does. That ended with protocol 4, which they cannot speak. A voter whose memory goes back with its disk still does.

**Tests.** `TestVotersThatKnowThatTheirDisksWentBackNeedMoreThanFThatDoNot`. `TestRestoredVotersThatDoubtNothingVouchForNobody` is marked.
