# Every promise again, at 52c64d7e

No confirmed write was lost, doubled or split in 428,554 recorded calls. Aimed trials found seven new bugs. None loses data. The programs were unchanged.

## Finds

Each has a script, and a control that passes.

| Id | Breaks | What happens | Repeats |
|---|---|---|---|
| PC20 | P65 | Concurrent writes near the quota take each other's loans. They keep timing out, are not told `full`, and pile up overhead. It takes no fault | 2 of 2, and in 0.4 |
| PC16 | P63 | TX1 remains. One holder's old certificate spares the probe, so a transfer 70 s into an outage freezes its payer | 4 of 4 |
| PC19 | P58 | A read-only device ignores a write in doubt in its shared memory. The write lands after its read | 3 of 3 |
| PC17 | P210 | A full app's rekey only warns, so a rival is accepted. Neither file reads the other's writes | 2 of 2 |
| PC18 | P27 | A peer starts afresh if `data/` links to an empty mount point | 2 of 2 |
| PC21 | P160 | `admit --replace-key --quota` lowers a quota | 2 of 2 |
| PC22 | P131 | One `RPUSH` of 512 items is refused | 2 of 2 |

## What ran

Go, HTTP and Redis clients were recorded, and were themselves killed and paused.

| Voters | Beside kills and pauses | Calls |
|--:|---|--:|
| 7 | UDP, phones, cuts, wipes, joins and leaves | 46,504 |
| 4 | three recoveries; hung, failing and restored disks | 160,827 |
| 7 | an upgrade from 0.4, with checkpoints | 67,557 |
| 4 | one memory for all clients; late packets | 44,871 |
| 19 | UDP, phones, cuts, restores and a recovery | 35,231 |
| 4 | power cuts, splits, two recoveries and small disks | 73,564 |

The checker caught 72 of 72 planted faults. Its other alarms were these:

- The model lacked `WRONGTYPE` for `SET NX` on a collection. Mended, it passes.
- A key outlived its ttl by 46 s, while a transaction on it waited for a dead arc. P83 allows that.
- The last ring ran out of room, and the checker does not know `full`. Counted as refusals, those pass every check of safety. Workers that kept retrying spoilt its final checks of service and watches.

Another 21,649 checks found reads to be of one instant, through 28 faults. They covered sorted pages, changes, long edited lists, absent keys and exports.

About 20 aimed trials and six of ringstress's also ran. So did ten known bugs' scripts: the six mended ones passed, and the four open ones showed.

## Times

The cores were busy.

| Promise | Measured |
|---|---|
| P6, P7 | at most two changes, within about 60 s, in all six rings |
| P26 | 503 after 10.3 s |
| P28 | mended 19 s after a read |
| P30, P31 | served within 1.8 s of a coordinator's pause |
| P61, P62 | keys were free within a second of the arc's return |
| P68, P69 | well 4.4 s after a flood; another app lost no write |
| P109 | 3.1 round trips to read, 5.3 to write |
| P161 | a new quota bound in 21 s |
| P183 | served 7 s after an upgrade from 0.3 |

## Verdicts

"Held" means only that these runs did not break it. Open bugs that were not run again outweigh it.

| Verdict | P numbers |
|---|---|
| **Broken, new** | 27, 58, 63, 65, 131, 160, 210 |
| **Broken, known** | 2 and 176 (KN13); 46 and 193 (KN15); 161 (ST8); 179 (ST5) |
| Held | 1, 3–7, 10–12, 14–19, 21, 22, 24, 26, 32, 33, 35, 36, 39, 49–54, 56, 57, 60–62, 64, 66–69, 71, 72, 74–80, 82–91, 95, 96, 103–114, 116, 117, 119–126, 128–130, 132–135, 147, 149, 150, 152–155, 157, 158, 169–172, 178, 181, 183, 185–188, 190–192, 195, 196, 198, 200, 201, 204, 208 |
| Held in the part that was tried | 9, 13, 20, 25, 28–31, 37, 41, 43, 45, 47, 55, 70, 73, 81, 92, 97, 102, 115, 118, 127, 136, 141, 146, 148, 151, 156, 159, 162–164, 167, 174, 175, 177, 182, 184, 194, 197, 199, 202, 203, 206, 209 |
| Not reached | 8, 23, 34, 38, 40, 42, 44, 48, 59, 93, 94, 98–101, 137–140, 142–145, 165, 166, 168, 173, 180, 189, 205, 207, 211–219 |

No run had liars, wrong clocks, browsers, routers or over 25 peers.

## Leads

- In the ring that ran out of room, an arc shrank to three voters at a leave. It stayed so for over three minutes, beside five other peers. Their room was not checked.
- A peer opens another peer's store, and rotates its files, before refusing it.
- `health` took 40 s on eight arcs that were out.
- `recover --all` first said that 9 of 19 voters survived, where 12 did. It stops counting early.
- After `Close` left 65,536 writes in doubt, the next export failed once.
