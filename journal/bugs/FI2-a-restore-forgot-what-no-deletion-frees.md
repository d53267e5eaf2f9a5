# FI2: a restore can run out of room after it has removed accounts or keys

**Open.** If the quota has no room for both an app's keys and the file's, `import --replace` must delete first. It tries the holders' room before that, but cannot hold it. If they fill in between, it ends `full` with keys or accounts removed, until there is room and the same import is run again.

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
| Whether holders have room | It [holds that room](../holding-room.md) before it replaces or deletes anything, as padding or as the keys that it will delete. A write that holders refuse deletes as much of those in the same transaction |

The check now also covers `--overwrite`, which could cut a long list short, and cards of version 0.1, whose quota is for each arc.

**Tests.** `TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing` and `TestAnImportThatMayNotFinishDropsNothing` failed before.
For the holders, so did `TestARestoreThatFullHoldersStopHasRemovedNothing`, `TestARestoreAmongFullHoldersFinishesOrRemovesNothing` and `TestAccountsComeBackThoughOtherAppsTakeTheRoomThatTheyFree`. They run on real peers, with the refusals put in at the client.
On 2 and 8 arcs, with quotas of 100 kB and 1 MB, 45 restores of about the largest file that passed the check all finished. None added more than 7 kB of records.

**Cost.** An app that is nearly full may need a larger quota before its own backup is taken. One more read in each arc, and one more reading of the app.
What a restore adds to existing keys, long lists and members' groups is first written as padding, so it is sent twice. An import that stops can leave that behind, until one finishes.
Trying the holders' room can take all of the free quota for a moment, so a running app is told `full`, as a tester found ([FP5](FP5-padding-takes-a-running-apps-quota.md)).
In a full arc writes take turns, and a file is refused unless the app has as much to give up in that same arc.

**What remains.** Room cannot be held past the quota, or past a group's limit. `TestARestoreThatItsQuotaMakesDeleteFirstOutlastsHoldersThatFillMeanwhile` is marked. Its quota lets it try only a part of the room.
By reading, three more cases can still stop a restore late. None was shown.

- An arc splits under the import, and its padding is not where the keys go.
- An arc was full already, and the import has taken over 4 MiB of its reserve. It then has no room to remember trades.
- The app writes to the keys that stand for the room.

An import that is stopped so now begins again by itself, which helps only if the app still has the room. [Two restores at once](FP4-two-restores-share-one-room.md) are a fourth case.

The allowance for loans is measured, and not proved.

**Tried, and not kept.** Near the quota, take the path for full holders: pad only what the app's own keys cannot cover, and trade every write from the start. This bug's marked test then passed, as did [FP5](FP5-padding-takes-a-running-apps-quota.md)'s. But every restore of an app over half its quota would go that way, also where holders have room. One run each, on one arc and on two, with a quota of 550 kB, on a busy machine:

| All keys replaced | Deleting first | Trading |
|---|---|---|
| 5 values of 95 kB, or a list of 1,100 items | Under 1 s | Under 1 s |
| 1,070 values of 300 bytes | 2 s | 23 to 24 s |
| 2,400 values of 10 bytes | 2 s | 48 to 53 s |

Each trade deletes keys, which spoils the marks of absence that waiting writes carry. Those then go singly, and some used up all ten of their tries before they were run alone. By reading, it also adds two faults. `--overwrite` removes values that it now only shrinks, so a running app finds them absent. And if the quota refuses a trade, no rerun falls back on deleting first.

**To try.** The same, but read a batch's marks in its turn to trade, melt only lists, and delete first once the quota has refused a trade.
