# A review of disks, backups, reads and copies

Each change was read, and tried, by a model that had written none of it. Every figure is from one run, on 32 cores with a load of 60 to 210.

## Two tests that had been changed

Both had been wrong to blame the product for a slow machine, and both had lost a real fault in the mending.

| Planted fault | At first | As mended | Now |
|---|---|---|---|
| Large writes to a full disk pause for 2 s | fails | passes | fails ([R778](bugs/R778-doubled-timeouts.md)) |
| A client starves its own process | broken, by reading | excused | not excused ([R777](bugs/R777-a-client-that-starves-itself.md)) |
| A cramped store never asks for blocks to be dropped | passes | passes | passes |

Two copies of the test of refused writes pass together on two cores under the race detector, in 142 s. The spread run had a second cause of failure, [R779](bugs/R779-a-host-that-ends-late.md).
The other changed tests are as strict: those of backups and lanes changed only helpers and arguments, and that of gets in two arcs had pinned the locks that were to go.

## The store's room, and private files

Reading found no loss. A home on a disk that shows its files to every user no longer starts, and exports there are refused. Both say why, and change nothing, but the upgrade step had named only keys.
The manual had left out that [a hidden quota](bugs/R660-an-app-fills-a-btrfs-disk.md) on a share can still end a peer.

## Backups

Two paths replaced the last whole export with a partial one: [R770](bugs/R770-partial-export-on-a-share.md) and [R776](bugs/R776-an-edited-partial-export.md). No way was found to miss a key or tear an instant.

| On eight real peers | Result |
|---|---|
| 24 keys, and 16,000: binary and 1,024-byte names, empty values and lists, extreme counters, sizes at the bounds of frames and batches | exported as imported |
| `--replace` with another such file, interrupted twice and resumed | exactly that file |
| An export that was killed, and resumed after the app had been replaced | the same bytes as a fresh one |
| 24 re-encodings of an export | 12 read rightly, 12 refused with a reason, none misread |
| 18 of a partial one, with `--replace` | all refused |

## Reads of several arcs

No wrong answer was found. Three faults were mended before the change landed: a read passed for a sign that an arc could commit (R771), quiet absent keys were locked (R772),
and audits of hot keys failed five times as often as with locks (R773).

The trial audits 8 accounts and a 6 kB token that moves among 8 absent keys. None of 960 audits on 4 arcs was torn. Nor did any of 1,200 tear or fail on a ring that split from one arc to a depth of 3
and lost a peer every 9 s; 363 of those took no lock.

## Copies, and the probe

The new window shrank to its least if holders differed in speed (R774). The first fix covered only the example. Simulated seconds for 100 MB:

| Holders' uplinks, Mbit/s | Old window | New | First fix | Second |
|---|---|---|---|---|
| 3 of 50, and 16 of 0.8 | 38 | 200 | 29 | 29 |
| 6 of 50 that fall to the others' 0.8 | 77 | 285 | 76 | 75 |
| 3 of 2, and 16 of 0.8 | 66 | | 125 | 59 |

In six other mixes it is now at worst 4% slower than the old one. In the probe's model, a peer that gave an arc up without restarting kept its proof, and came back having forgotten a vote (R775).
That is now a rule of the design, as is naming the proof's height. Liars that answer only their accomplices' probes are described there, and not yet modelled.

## Leads that were not followed

- Reads of several arcs under recoveries and lying coordinators were only argued: each look is an ordinary proved read, and its stamp has the generation.
- The test of refused writes passes even if a cramped peer never drops its blocks.
- Where directories cannot be synced, the store counts on its mark to show a lost log. But the mark is not synced, so one power cut could take both.
- One run of a full ring on XFS never ended, and nobody has traced it.
- A limited device's `export --group` has no snapshot, so deletions in the arc's other groups may keep it from finding an instant.
- A captured arc that keeps changing its tally may keep a meter weighing, which would silence the advice about room.
- A captured arc can call its copies urgent, and so spare them from yielding to writes.
