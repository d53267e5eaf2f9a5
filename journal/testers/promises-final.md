# Every promise, after the last fix, at 0802da92

No confirmed write was lost, doubled or split in 320,087 judged calls. Two rare bugs were found, FU1 and FU2, and version 0.4 has both. FU2 breaks P212.
Honest peers and all clients were the unchanged programs. Liars were a mock.

## What ran

The whole check of [6bfa702f](promises-fifth.md) ran once, to its end, with no fault skipped. **It failed on P212**, and on two known bugs.

| Voters | Faults | Calls |
|--:|---|--:|
| 19 | phones; a council's recovery behind a cut; old disks, write-offs and `--accept-loss` | 14,621 |
| 7 | phones; kills, pauses, cuts, wipes, joins and leaves | 32,930 |
| 7 | recoveries after deaths and cuts, interrupted, and twice running | 26,556 |
| 7 | recoveries and power cuts when only one peer knew that an epoch had ended | 19,143 |
| 7 | an upgrade from 0.4 a peer at a time | 23,420 |
| 7 | f voters that ran twice; old disks | 24,937 |
| 7 | each of the lab's 23 lies | 54,449 |
| 4 | a liar, while the ring grew and split | 24,845 |
| 4 | loss, altered packets, no UDP, slow lines, wrong clocks and full disks | 35,824 |
| 4 | dead and hung disks, damaged files and wrong records | 32,396 |
| 4 | a capacity that swung; late packets and a held coordinator | 30,966 |

The checker caught 144 of 144 planted faults. The 68 aimed checks passed on four peers, and again with two of those on 0.4.
The checks of exports, imports, the council and a captured arc's puts passed. So did the scripts of FP3, FR1 and FR2, which failed at 6bfa702f.

Two fixes were tried on real processes, and both held:

| Fix | Check |
|---|---|
| FS3 | An arc split in two, and in another run in four, while four gateways were paused with an answer on its way. All 24 later writes were served |
| CK7 | A peer behind a NAT had its own connections at its port. It opened that port in 2 runs of 2, and 0.4 in 0 of 2 |

## Found

**FU2: a purge that meets the daily scrub can leave deleted values in a peer's files.** This was the check's one new alarm, and 3 of 42 further runs showed it again.
It hit 3 of the 6 peers whose purge fell in the scrub's half hour. One erased the values after 19 hours, and one still had them after 45, in an idle arc. 94 peers that purged at other times took at most 12.5.
By the code, the scrub's snapshot pins values whose deletion has not reached Pebble, and a snapshot that opens just after a purge begins makes no further purge due.
The clocks leapt by half hours, which makes the meeting far likelier than in life. The values stay sealed, and nothing is lost.

**FU1: a peer's own control listener can get the number of its UDP port.** It then maps no port until it restarts, and `status` says why. That was forced with a narrow range of ports, 3 times of 3.
By arithmetic it is about one first start in 28,000. Nothing is lost.

## Verdicts

"Held" means only that these runs did not break it. Many were tried only in part, and open bugs outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | 212 (FU2) |
| **Broken, known**, shown again | 53 and 86 (OP30). 214 (PC27). The other open bugs' scripts were not run, but for FP3's |
| Held, at least in part | the other 165 |
| Not reached | 16, 19, 23, 31, 33, 38, 39, 46–48, 63, 68, 69, 83, 104, 108, 109, 115–117, 137–142, 144–146, 151, 155, 165, 171, 180, 183–186, 189, 190, 194, 195, 197, 202, 205, 207, 211, 213, 217, 218 |

No run had a browser or more than a few dozen peers. The cores were shared and starved.

## Leads

- FU2 was not tried in true time, in a busy arc, or with a copy's snapshot in place of the scrub's. Its cause was read, not proved.
- FS3's fix was not tried with one part out, which is FS1. CK7's was tried only with PCP, on Linux.
