# FI2: a restore can run out of room after it has removed accounts or keys

**Open.** If other apps have filled an arc's holders, or the file outgrows them, `import --replace` can end `full` after it has removed the app's accounts, and keys that the file lacks or has smaller. The app has neither its old state nor the file's until there is room and the same import is run again.

**Concerns** saved data.

**Found by** a tester of the fix for [BK11](BK11-a-near-miss-deletes-first.md), on real peers.

**Showed.** Kept request ids took 176 kB of 1 MB. `import --replace` of 0.92 MB passed its check, deleted the app's keys, and stopped with `full`. [Loans' records](FI1-loans-records-pile-up.md) did the same.

**Cause.** The check took the best case of all that it could not know. A first fix counted only what it could measure.

**Fix.** The import drops nothing unless the file fits in the worst case (`backup/fit.go`).

| What it cannot know | Now |
|---|---|
| The sizes of unreadable keys | They count as if they stayed |
| Ids that come to be kept while it runs | Under rules 7 an id counts from its write, so an idle app's usage never grows |
| Its own loans' records | 6 KiB for each arc, or twice the file if that is less |
| What arcs will not lend | A sixteenth of a share, as under rules 6, less the file's part in that arc |
| Whether holders have room | It deletes last, unless the quota, a group's limit or [full holders](FM1-a-restore-in-a-full-arc-never-ended.md) need the room |

The check now also covers `--overwrite`, which could cut a long list short, and cards of version 0.1, whose quota is for each arc.

**Tests.** `TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing` and `TestAnImportThatMayNotFinishDropsNothing` failed before.
On 2 and 8 arcs, with quotas of 100 kB and 1 MB, 45 restores of about the largest file that passed the check all finished. None added more than 7 kB of records.

**Cost.** An app that is nearly full may need a larger quota before its own backup is taken. One more read in each arc, and near the quota one more reading of the app.

**What remains.** The check knows the quota, and not the holders' room. Accounts always go first, and keys do once holders refuse, in case [the app itself filled them](FM1-a-restore-in-a-full-arc-never-ended.md). A long list that was being replaced stays unfinished too.
`TestARestoreThatFullHoldersStopHasRemovedNothing` is marked, for keys and for accounts. It runs on real peers, with the holders' refusal put in at the client. No fix for this part has been tried.
The allowance for loans is measured, and not proved.

**To try.** Have holders set the file's room aside before anything is dropped.
