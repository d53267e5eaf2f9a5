# Holding room for a restore

A restore that full holders stop must not have removed anything ([FI2](bugs/FI2-a-restore-forgot-what-no-deletion-frees.md)), and yet one must finish where the app's own junk has filled them ([FM1](bugs/FM1-a-restore-in-a-full-arc-never-ended.md)). No client can read holders' room, and what it frees goes to whoever writes first.

| Option | Verdict |
|---|---|
| Put back what was removed | A full arc refuses that too |
| Only order the work, and delete last | Accounts and long lists must go before they come back, and junk would stay for ever |
| Voters let an app take back what it has freed | Apps could each fill and free a disk in turn, and then all take it back |
| Hold room as padding keys, and trade them for the file's | Version 0.5, since it needed no new rules. It took 900 lines, and left four bugs open: padding cannot pass a quota, takes that from a running app, and belongs to no run |
| A count of reserved bytes, which an import's deletes raise and its writes lower | On paper. Every write and intent must say whether it draws, and an app could raise the count without end by writing and deleting |
| **A level that the app may grow to, which holders count as stored** | Built: `txn/reservation.go`, `models/reserve.pml` |

With a level, deletes and writes need no accounting: the room that is held is the level less what the app has.

## What the design had missed

| Problem | Rule |
|---|---|
| A number costs nothing to send. An arc that is not full yet would grant a terabyte, and then have to take it | Over 4 MiB is first only asked for. Holders count the ask, and it is granted if the arc is not full 30 s later, which outlasts their 20 s of sleep |
| Counted as the arc's bytes, an ask would split arcs for good and move seats | It counts only towards a voter's saying that it has no room (`placement/promises.go`) |
| Bounded by the whole quota in each arc, one app could make every arc full | It may pass the app's allowance there by one share and 4 MiB, and that much cannot then be lent away. Beyond that, the step borrows |
| If both halves of a split kept the level, it would double. If each kept half, uneven keys would not fit | It is kept for each eighth of the arc, so three splits divide it exactly |
| A full arc took part in no loans, so a file that lies in other arcs than the app's keys still stopped | It does for an app that has a reservation |
| What an import drew counted as overdraft, which would have stopped its later overwrites | Only growth past the level counts |
| Two `--overwrite`s of different groups would stop each other | Only `--replace` takes a reservation over. `--overwrite` adds to it |

Our first form let a run that had lost its reservation take it again, which [lost saved writes](bugs/TQ3-an-overtaken-import-came-back.md).

The import asks first for room to remember its writes too, and settles for what its keys need. With only that, one of many small keys in a full arc waits for ids to lapse, as it does near its quota.

## Costs, and what remains

- A restore that grows an arc by over 4 MiB, or has over about 16,000 keys there, waits 30 s, and twice that if its first ask is refused. An ask that is too large makes the arc full for everyone for up to about 20 s.
- Each block reads one more record, which is nearly always absent.
- The file must fit the holders that the ring has now. A file that fits only once arcs have split and spread must first go in by a plain import.
- An app whose file needs over twice its share and 4 MiB more in one arc, and which has no free quota to borrow, is refused. Version 0.5 deleted first, and hoped.
- The app's own writes draw on the level too. A coordinator that lies can hide that the arc is full, as it can from any write.
- A stopped run's reservation stays for its day if the rerun is a plain import, or an `--overwrite` that has nothing left to drop. The app has by then drawn nearly all of it.
- An `--overwrite` that ends first gives back the room of any that joined it.
