# Holding room for a restore

A restore that full holders stop must not have removed anything ([FI2](bugs/FI2-a-restore-forgot-what-no-deletion-frees.md)), and yet one must finish where the app's own junk has filled them ([FM1](bugs/FM1-a-restore-in-a-full-arc-never-ended.md)). No client can read holders' room, and what it frees goes to whoever writes first.

| Option | Verdict |
|---|---|
| Put back what was removed | A full arc refuses that too |
| Only order the work, and delete last | Accounts and long lists must go before they come back, and junk would stay for ever |
| Write padding to prove the room, and delete it | Others can take the room next. It is used only where the quota allows no more |
| Voters let an app take back what it has freed | Apps could each fill and free a disk in turn, and then all take it back. It would also need rules 7 |
| Pad the whole file | It sends everything twice, and needs twice the room |
| **Add the missing keys, hold room for the rest, and trade it** | Chosen. A full arc serves a transaction that does not grow it, under rules 6 too |

The import first writes the keys that the app lacks, which removes nothing. For each arc it then bounds what the rest can add. Keys that the file lacks count towards that, and padding makes up the difference. If holders refuse the padding, keys that the file has smaller count too. If that is not enough, it stops.

After that, a write that is refused is sent again with the deletion of enough held keys, and new padding takes the change. Small keys are first merged into padding, and a long list is turned into it a page at a time. If holders stop it even so, it [begins again](bugs/FP4-two-restores-share-one-room.md).

One run on real peers with capacities of 40 MiB, on a busy machine. Another app had filled them, and went on writing ten times a second.

| The app had | The file had | Result |
|---|---|---|
| 6 values of 900 kB | 12 others | `full`, and all 6 stayed |
| The same | 5 others, and 500 small keys | Restored in 18 s |
| A list of 4 MB | That list with one item, and 30 values of 100 kB | Restored in 18 s |
