# FI2: a restore can run out of room after it has removed accounts or keys

If the quota has no room for both an app's keys and the file's, `import --replace` must delete first. It tries the holders' room before that, but cannot hold it. If they fill in between, it ends `full` with keys or accounts removed, until there is room and the same import is run again.

**Concerns** saved data.

**Found by** a tester of the fix for [BK11](BK11-a-near-miss-deletes-first.md), on real peers.

**Showed.** Kept request ids took 176 kB of 1 MB. `import --replace` of 0.92 MB passed its check, deleted the app's keys, and stopped with `full`. [Loans' records](FI1-loans-records-pile-up.md) did the same.

**Cause.** The check took the best case of all that it could not know. A first fix counted only what it could measure.

**Fix.** The import drops nothing unless the file fits its quota in the worst case (`backup/fit.go`), and it [reserves its room in the voters](../holding-room.md).

| What it cannot know | Now |
|---|---|
| The sizes of unreadable keys | They count as if they stayed |
| Ids that come to be kept while it runs | Under rules 7 an id counts from its write, so an idle app's usage never grows |
| Its own loans' records | 6 KiB for each arc, or twice the file if that is less. That is measured, and not proved |
| What arcs will not lend | A sixteenth of a share, as under rules 6, less the file's part in that arc |
| Whether holders have room | They promise it first. A full arc also takes part in the loans of an app that has a reservation |

**Tests.** `TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing` and `TestAnImportThatMayNotFinishDropsNothing` failed before the check.
`TestRestoresAmongFullHolders` and `TestARestoreMovesItsQuotaBetweenArcsThatHaveFilledMeanwhile` fill real holders while a restore runs.

**Cost.** An app that is nearly full may need a larger quota before its own backup is taken.

**Tried first.** Version 0.5 held the room as padding keys, which cannot pass the quota. Trading every write near the quota ended this bug, but took 48 s for 2,400 small values that now take 2.
