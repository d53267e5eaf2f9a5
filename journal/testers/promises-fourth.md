# Every promise, with recoveries, an upgrade and liars, at b906154d

No confirmed write was lost, doubled or split in 329,774 judged calls, and no new bug was found. The programs were unchanged.
Each peer had its own network and disk image. A reboot lost the unsynced writes and the witness.

## What ran

Go, HTTP and Redis clients were recorded, and were themselves killed and paused.

| Voters | Faults | Runs | Calls |
|--:|---|--:|--:|
| 7 | recoveries after deaths and cuts, interrupted, and twice running; `--accept-outage` | 2 | 55,485 |
| 7 | recoveries and power cuts when only one peer knew that an epoch had ended | 2 | 32,272 |
| 7 | an upgrade from 0.4 a peer at a time, with clients and stewards of both releases, and recoveries half way | 3 | 69,384 |
| 7 | f voters that ran twice; old disks; survivors that had gone back unawares | 3 | 76,748 |
| 4 | 10 to 35% loss, altered and replayed packets, no UDP, slow lines, wrong clocks and full disks | 2 | 56,314 |
| 19 | phones; a council's recovery behind a cut; write-offs and `--accept-loss` | 1 | 11,404 |
| 7 | phones; kills, pauses, cuts, wipes, joins and leaves | 1 | 28,167 |

They had 32 recoveries of an arc, 9 accepted outages, 42 upgrades of a peer, 197 reboots and 40 starts of a double.
The project has no lying peer as a program. A double is a copy of a voter's disk and witness that runs beside it, so the two can sign conflicting things.

Another 68 aimed checks by commands, HTTP and Redis passed on four peers. They passed again with two of those on 0.4.
At 75c43ef6, the runs of recoveries and of the upgrade passed again in 53,265 calls, and so did those checks on both releases.

The checker caught 288 of 288 faults that were planted in records. It also failed a build in which a recovery drops keys and no voter doubts its disk, in a run aimed at each.
Its other alarms were these:

- The model lacked a rule: a trim by id fails in a collection that its own transaction makes. Mended, both records pass.
- One run gave a council's `recover` only its first signature. The arc rightly stayed out, and the checks of safety held.
- A second run of 19 voters accepted an outage, wrote off five, and was then refused `--accept-loss` for 12 hours. A power cut left it waiting for those five. The manual says both. With no last reading, it is not counted.

## Verdicts

"Held" means only that these runs did not break it. Many were tried only in part, and open bugs outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | none |
| **Broken, known** | 46 and 193 (KN15, by its script). 53 and 86 (OP30, which another tester showed) |
| Held | 1–7, 10, 11, 13–15, 17, 20, 22, 25, 27, 32, 34, 35, 37, 41, 49–52, 54–58, 61, 64–67, 71, 74–80, 82, 84, 85, 87, 88, 90–101, 103, 105–107, 110–114, 119–125, 127–134, 143, 147, 149, 152–154, 157, 158, 164, 167, 169, 172–175, 178, 179, 181, 187, 188, 191, 192, 198, 210 |
| Held in the part that was tried | 21, 29, 30, 40, 42–44, 60, 70, 72, 73, 81, 89, 118, 126, 135, 136, 150, 156, 159–163, 166, 168, 177, 182, 199–201, 203, 204, 206, 208, 209, 215, 216 |
| Not reached, here or by the last two checks | 23, 48, 142, 165, 180, 189, 205, 207, 211, 213, 214, 217–219 |
| Not run again | all others |

No run had a liar that forges or withholds on purpose, rival recoveries, the 12-hour lapse, browsers or over 27 peers. The cores were starved, so rates were 30 to 90 calls a second.
The scripts of KN3, KN5, KN13 and ST5 also passed.

## Leads

- Within 12 hours of an accepted outage, `recover --accept-loss` first asks for write-offs, which cannot be undone. Only afterwards does it say that it must wait (`checkCount`).
- In a handoff, `recover` can say that 4 of 7 voters survive and are too few. The shortfall is apparently among the incoming voters, but it names none.
- A revoked voter that is still seated at a power cut keeps its arc out until the stewards accept the outage.
- By the code, a peer that is run both by systemd and by hand has two witnesses. The older may vouch for a snapshot.
- By the code, a restarted client forgets what it had seen of an arc once a checkpoint moves the anchor two epochs on (`recallSeen`).
