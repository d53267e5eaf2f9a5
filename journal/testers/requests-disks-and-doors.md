# Testing disks, relays, doors and odd requests

Tested at abbee437, on unchanged programs as separate processes, with cohorts of 4. No answer was wrong, and no peer panicked.
Each find has a script and a control that passes. Their causes come from reading, and no fix was tried.

## Finds

| Id | What happens | Takes | Repeats |
|---|---|---|---|
| CR12 | A start erases every table, with no set-aside and no warning. | The empty `marker.manifest.*` is lost | 8 of 8 |
| CR14 | An HTTPS page stays out for about 260 s while the ring serves. CL5 promised a minute | Its doors are down twice for 20 s | 5 of 5 |
| CR16 | A put of 5 bytes is `full` with a quarter of the budget stored, since the store is full of old blocks and values. DK4 remains | Overwrites, on disks of 300 to 500 MB | 5 of 5 |
| CR13 | `/healthz` never answers, and `status` does not name the disk | A read is the first to meet a hung disk | 7 of 7 |
| CR15 | A peer starts without its disk, on a new store | A placeholder file under the mount point | 3 of 3 |

## What held

| Run | Count | Result |
|---|---|---|
| Power cuts, and full, failing, hung, slow, old and damaged disks, on ext4 and btrfs | 72,657 confirmed writes, 31,128 checked reads, 276 power cuts | No alarm |
| One file deleted, cut or altered, after a stop or a kill | About 100 cases | The peer was current by its second start |
| Failing reads of a table, both logs, the manifest or the options | 5 | Set aside at the second start |
| Random steps and queries, with and without a quota | About 275,000 | Another app's 537 puts and gets were right |
| Random messages of 96 kinds | 56,537, each to 8 peers | Another app's 170 were right |
| An arc of four phones, through relays that were killed, paused or wiped, and without UDP | 890 calls | None failed |
| The largest transaction, through relays, from a gateway, Node and Chromium | 3 | Served in 7 to 9 s |
| Doors killed, paused, wiped and restarted in turn, with those three clients | 17,722 calls served | No stale read. Only CR14 |

The cores were starved, so no promise of seconds was judged. No fault was planted to test the checkers. The rules of transactions were read, but for members and loans, with no find.

## Not reached

Cohorts of 19, liars, XFS, delayed or lossy links, IPv6, port mapping, odd QUIC packets, a session's renewal after an hour, and the erasure of a set-aside store.

## Leads

- `--upload-limit` on the relays slows apps' writes, and not only copies. With two relays at 200 kB/s, a put of 1 MB failed after 30 s. At 100 kB/s, one of 60 kB passed its 5 s. Small puts went on.
- A device with 19 groups or more cannot use relays, as documented, but its error blames the network.
- `found` refuses a new home whose `data/` links to an empty disk, and says that it has already run.
