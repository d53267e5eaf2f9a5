# Testing the core: failed first starts, old anchors and second restores

Tested at 6bfa702f, on unchanged peers in network namespaces. A snapshot was a copy of a frozen ext4 image. The fixes of CK4, FQ3 and J37 hold in the cases that first showed them.
All three finds take more than f old disks. Each has a script and a control that passes, and b906154d shows each.

## Finds

| Id | What happens | Takes | Repeats |
|---|---|---|---|
| CR19 | An arc cannot be recovered, though all its voters run with whole older copies. `recover` says that none answered, and `--reanchor` refuses. The cause is K1's, whose page lists only an arc that was recovered twice | Every holder's disk goes back to before a handoff that a routine checkpoint has named, or to before a recovery | 2 of 2, and once for a recovery |
| CR20 | A lost generation serves again from its start. Versions repeat, and a stale `--if-version` passes. Any draft of a recovery ends the survivors' doubt, and not only the one that revives them | All disks go back to the same snapshots twice. A steward who missed the first recovery's last signature runs step 2, and the first checkpoint is then published again | 2 of 2 |
| CR21 | Rebooted voters skip their wait, and a read is stale. `--moved` writes to a mark of 0.4, which then passes for a run since the boot | Snapshots from 0.4, and `--moved` at the first start on this release. The manual forbids that flag for a backup | 3 of 3 |

If one newcomer of the later cohort runs, CR19's `recover` asks to write off the restored voters, which run too (3 of 3). Once their `data/` was deleted, it kept every write. No message says so.
CR20 also shows if the peers restart before the checkpoint is published (3 of 3), where b906154d waited (2 of 2). By reading, that came with FO1's fix.

## What held

- **CK4.** Three of four disks went back to snapshots from 0.1 or 0.4, and rebooted. The first start was killed, or got EIO, at one of 40 syncs, writes and renames for each release. In 6 of those 80 the trace showed no fault. Every peer then waited, and the last write was kept. At b906154d, 10 of 11 from 0.1 did not wait, and reads were stale.
- **FQ3.** With 6 of 19 voters left after an accepted outage, `recover` named the wait and asked for no write-off. With a seventh it asked for them, finished, and kept the last write.
- **J37.** `setup` waited for a peer that took 50 s, where b906154d gave up. It reported a service's failure at once. A script stood in for `systemctl`.

Random runs ended each round by killing every peer under load. Some disks then went back, some machines rebooted, and one peer or one path could be missing. The stewards recovered any arc that waited, amid further restarts and reboots.
Each read was checked against its key's last confirmed write, and each version against its earlier value. A recovery with f or fewer sound voters was allowed to lose writes since the snapshot. No check failed, and every arc served again.

| Voters | Special | Rounds | Recoveries | Calls |
|--:|---|--:|--:|--:|
| 4 | 3baa0ff9, upgraded a peer at a time | 17 | 5 | 10,721 |
| 4 | Two standbys | 12 | 6 | 12,039 |
| 4 | All clocks pass 1, 13 or 30 hours in each outage | 13 | 6 | 11,251 |
| 7 | Upgraded; two arcs; two phones | 11 | 6 | 12,186 |
| 19 | Upgraded; five phones | 13 | 4 | 13,193 |

No fault was planted to test those checks. The cores were shared and starved, so no promise of time was judged.

## Not reached

A live systemd, upgrades from 0.2 and 0.3, liars, loss and delay, unsynced writes that a power cut loses, transactions across arcs, and the finds with 19 voters.

## Leads

- Once in two runs, all voters went back to before a split that only learners remembered, with no checkpoint. `recover` then found no voter of the arc or of either half. That is near R374, but the voters' older copies were whole.
- `recover` does not hand peers a checkpoint that they lack. After a return to the very snapshots that a recovery began from, it says that nobody answered. `publish` first makes it work, which no message says.
- From reading: homes that are copied back from backups should meet CR19 too.
- From reading: systemd does not call a service active while it waits to restart it. So `setup` should report a failure for a peer that exits once and then runs, as with a damaged store.
