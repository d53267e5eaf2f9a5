# Every promise, with lying peers and failing disks, at 6bfa702f

No confirmed write was lost, doubled or split in 525,326 judged calls. One new bug was found, PC27, which breaks P214.
Honest peers and all clients were the unchanged programs. Liars were a mock: the peer, built with the lab's lies or with a proposer of junk.

## What ran

The whole check of [1dea3bb4](promises-last.md) passed at its first try, in the first row. The others are new, but for the last.

| Voters | Faults | Runs | Calls |
|--:|---|--:|--:|
| 4 to 19 | all of the earlier check | 7 | 154,878 |
| 7 | two liars told each of the lab's 23 lies, while honest peers were killed, paused, cut off and wiped | 2 | 104,576 |
| 19 | six liars told 12 of those; phones; deaths with joins | 1 | 43,245 |
| 4 | one liar, while the ring grew from 5 peers and split; power cuts | 2 | 43,696 |
| 4, 7 | file systems that died, calls that failed, syncs that hung, damaged files, and wrong records under sound checksums | 3 | 82,701 |
| 4 | a capacity that fell and swung; an app's packets and a coordinator held for 100 s | 2 | 71,634 |
| 7 | voters that ran twice, and old disks, again | 1 | 24,596 |

They had 74 spells of lying, 46 of them with a liar as coordinator. They had 17 dead disks, 62 tries at failing a call, 12 hung disks, 17 damaged files and 21 stores with wrong records.

| P | Aimed check |
|---|---|
| 214 | A captured arc's unsigned puts stopped at 13 MB on a holder with 20. After that holder lost its disk, its copy stopped at 20 |
| 212, 28, 55, 172, 173 | All clocks leapt through 64 hours. Deleted values left an idle arc's files within 16, and the daily scrub found unread rot. Three of four voters served after 10 hours out, and waited after 13 |
| 147, 148, 150, 154, 156 | 40 exports were killed or paused under transfers, and 37 imports were killed. Every file was whole, and every rerun gave exactly the backup. The holders had room |
| 36, 61, 62, 170, 176, 196 | A short absence, a dead and revoked client, a steward left out, a lone steward's recovery, and upload limits |

## Found

**PC27: a captured arc needs no app's key to fill a holder past its capacity.** In three runs of three, a standby with 20 MB stored 47, 57 and 121 MB, all that it was sent.
Past its room a holder still runs any block that a voter would admit. A resolution needs no signature, only a cohort's "no", which the captured cohort gives itself. Each stores a mark.
Marks are bounded for each app, but the apps can be made up, and the captors keep the arc's time still so that none lapses. It widens R331, and there is no key to revoke. Nothing saved is lost.

## The checker

It caught 144 of 144 planted faults. A reading found these gaps, now closed. The earlier records still pass.

- A write whose outcome nobody learned could land at any time. P59 is now judged, in 1,178 cases. When 24 such writes were planted as landing at the very end, only this check raised an alarm.
- A run in which almost nothing was answered could pass, as could a minority that answered `check_failed`.
- An undecided search counted as a pass in two checks. `snapmost` now always reboots.

Three other alarms were faults of the new scripts. Mended, they pass.

## Verdicts

"Held" means only that these runs did not break it. Many were tried only in part, and open bugs outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | 214 (PC27) |
| **Broken, known**, shown again | 14 (FP3). 53 and 86 (OP30, with a reboot and a missing member). 154 and 156 (FR1, FR2) |
| Broken, known, not shown again | 46 and 193 (KN15). The other open bugs' scripts were not run |
| Held | 1–7, 10, 11, 13, 15, 17, 20, 22, 24, 25, 27, 32, 34, 35, 37, 41, 49–52, 54–58, 61, 64–67, 71, 74–80, 82, 84, 85, 87, 88, 90–101, 103, 105–107, 110–114, 119–125, 127–134, 143, 147, 149, 152, 153, 157, 158, 164, 167, 169, 172–175, 178, 179, 181, 187, 188, 191, 192, 198, 210 |
| Held in the part that was tried | 8, 9, 12, 18, 21, 26, 28–30, 36, 40, 42–45, 59, 60, 62, 70, 72, 73, 81, 89, 102, 118, 126, 135, 136, 148, 150, 159–163, 166, 168, 170, 176, 177, 182, 196, 199–201, 203, 204, 206, 208, 209, 212, 215, 216, 219 |
| Not run again, and held in the last round, on the same code | 16, 19, 23, 33, 48, 104, 115, 116, 138–142, 151, 155, 165, 171, 180, 189, 190, 195, 205, 207, 211, 213, 217, 218 |
| Not run, here or in the last round | 31, 38, 39, 47, 63, 68, 69, 83, 108, 109, 117, 137, 144–146, 183–186, 194, 197, 202 |

No run had a browser or over 27 peers, so P8 had only a few deaths at once. The cores were shared and starved.

## Leads

- By the code, an honest voter of a captured arc votes for PC27's blocks. Only a standby was tried.
- By the code, a captured arc can send the same resolutions to an honest arc. Its marks would lapse in about a minute there, but nothing bounds their sum.
- No liar took part in a recovery or an upgrade, and the liars of a run all told the same lie at a time.
- Only arcs' records were given wrong values, and never a peer's own records of its votes and seats.
