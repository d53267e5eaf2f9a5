# Every promise, after the last fix, at 1dea3bb4

No confirmed write was lost, doubled or split in 175,845 judged calls, and no new bug was found. The programs were unchanged.

## What ran

The whole check of [the fourth round](promises-fourth.md) passed at its first try, with no fault skipped. The last two rows are further runs.

| Voters | Faults | Calls |
|--:|---|--:|
| 7 | phones; kills, pauses, cuts, wipes, joins and leaves | 32,516 |
| 7 | recoveries after deaths and cuts, interrupted, and twice running; `--accept-outage` | 23,018 |
| 7 | recoveries and power cuts when only one peer knew that an epoch had ended | 10,786 |
| 7 | an upgrade from 0.4 a peer at a time, with recoveries half way | 21,224 |
| 7 | f voters that ran twice; old disks; survivors that had gone back unawares | 22,514 |
| 4 | loss, altered and replayed packets, no UDP, slow lines, wrong clocks and full disks | 27,518 |
| 19 | phones; a council's recovery behind a cut; write-offs and `--accept-loss` | 13,373 |
| 19 | phones; kills, pauses, a cut of 30%, a lone restart, a wipe and a power cut | 14,854 |
| 7 | six old disks and a reboot, with the seventh voter late: two runs, one after a recovery | 10,042 |

The checker caught 144 of 144 planted faults. The 68 aimed checks passed on four peers, and again with two of those on 0.4.

New aimed checks ran on 4 to 14 real peers:

| P | Check |
|---|---|
| 180, 23, 165 | An arc was recovered twice, in three runs. One side served, and the other stopped, warned and signed nothing alone. In two runs it was then chosen, and had its data |
| 23, 165 | A cohort that a recovery had retired came back from copies. It served only while neither it nor the client had the checkpoint |
| 48 | 4 of 14 peers died. Estimates and reaches stayed for 150 s |
| 141, 142 | One public peer at a time relayed for four that only dial out. No name or value was in the clear. The budget was not tried |
| 189 | A file with no checksum and a wrong digit was refused by 12 commands, and gained none by `device` or `rekey`. It was made by editing, not by 0.1 or 0.2 |
| 205, 217 | Outsiders' cards got no block or record, and a member's did. No dial-back went to another address, and 200 requests in 10 s got 6 |
| 207 | Ten commands, an export and a peer refused a file system that shows files to all |
| 211, 151, 155 | Junk values, items and names broke no listing, get of a list or export |
| 213 | All voters of one arc went back to copies and wrote on. Six arcs with at most f of them were untouched |
| 218, 219 | An app's, an outsider's and a voter's card sent a million messages of all kinds with random fields. No peer passed 82 MB, and all 1,140 writes succeeded |
| 16, 18, 19, 171, 190, 195 | Restored homes, four checkpoints at once, `setup`, and a metered peer |
| 102, 104, 115, 116, 138–140 | A few calls of the `mobile` package, and of the npm package in Node |

On a clean clone, the README's `dev` and its example worked. **Its `go test ./...` was not finished:** it outgrew the 5 GB of disk that this check had, and was stopped twice. The root package passed, and no failure had been printed.

## Alarms

- In two further runs, six of seven disks went back with no reboot, so their witnesses showed it. The arc stayed out after the seventh voter's return, and the checker wanted service.
  The manual says that it then waits for `recover --accept-loss`. In an aimed run, that kept the seventh's writes. The checker's `snapmost` needs this rule: it passes only when it draws a reboot.
  Those two runs had no last reading, and are not counted.
- A former cohort that was restored whole after a reboot served old data, despite a checkpoint. That is K3: a checkpoint retires no cohort of its own quarter of the day.
- Other alarms were faults of the new scripts. Mended, they pass.

## Verdicts

"Held" means only that these runs did not break it. Many were tried only in part, and open bugs outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | none |
| **Broken, known**, not shown again | 46 and 193 (KN15). 53 and 86 (OP30) |
| Held | 1–7, 10, 11, 13–15, 17, 19, 20, 22, 25, 27, 32, 34, 35, 37, 41, 49–52, 54–58, 61, 64–67, 71, 74–80, 82, 84, 85, 87, 88, 90–101, 103, 105–107, 110–114, 119–125, 127–134, 141, 143, 147, 149, 152–155, 157, 158, 164, 167, 169, 172–175, 178–181, 187, 188, 191, 192, 198, 207, 210, 211, 217 |
| Held in the part that was tried | 16, 18, 21, 23, 29, 30, 33, 40, 42–44, 48, 60, 70, 72, 73, 81, 89, 102, 104, 115, 116, 118, 126, 135, 136, 138–140, 142, 150, 151, 156, 159–163, 165, 166, 168, 171, 177, 182, 189, 190, 195, 199–201, 203–206, 208, 209, 213, 215, 216, 218, 219 |
| Not reached, here or by the last three checks | 214 |
| Not run again | 8, 9, 12, 24, 26, 28, 31, 36, 38, 39, 45, 47, 59, 62, 63, 68, 69, 83, 108, 109, 117, 137, 144–146, 148, 170, 176, 183–186, 194, 196, 197, 202, 212 |

No run had a liar that signs forged blocks, the 12-hour lapse, a browser or over 27 peers. The cores were shared and starved.

## Leads

- To choose the loser of two recoveries, the manual gives `checkpoint --reanchor --accept-loss`. That failed once for the winner's steward, with an error that names `--from`.
  It worked with `--from` the other steward's `known.json`, and for the loser's steward without it. The page on recovery could say so.
- Once, a loser's coordinator had `current: true` in `status --json` beside its warning that it had stopped.
- After a start with old disks, the sound voter's warning says to start the missing peers, though all of them run. Only the others' warnings name the cause.
- P214 needs a cohort that signs junk, and the project has no such program.
