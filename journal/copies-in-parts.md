# A copy begins before its scan ends

A voter scanned its whole arc, on the event loop, before it vouched for any of it. On a slow disk a newcomer had no byte after 305 s, and 1% of live writes failed.

| Design | Verdict |
|---|---|
| Leaves' hashes kept on disk | on paper: writes spread evenly touch most leaves within an hour, so each write would pay and few scans would gain |
| Fetching first, and checking at the end | on paper: one liar could fill the disk, and waste the whole copy |
| **Voters vouch for ever longer parts of the manifest** | built: `handoff/parts.go` |

Nothing is written without f+1 signatures, as before, and only the whole manifest ends a copy.
Scans and pieces are now read off the loop. A value that is [stored apart](values-apart.md) is vouched for by its head's stub, so a scan reads heads only.

These are [four real voters](../experiments/real-data/README.md) on three cores of a busy VM. Each is one run, and the earlier figures had five cores.

| Trial | Before | After |
|---|---|---|
| `copy`: 1.36 GB | 25 s | 19 s |
| `slow`: the first bytes | none in 305 s, at 2.3 GB | 35 MB by 5 s, at 1.36 GB; all in 109 s |
| Live writes meanwhile | median 195 ms, and 1% failed | 50 ms, against 16 when calm; none failed |
| `away` for a minute | 35 s, at 2.3 GB; a voter read 3.4 GB | 2.3 s, at 2.9 GB; a voter read 21 MB, and the coordinator 231 with its compactions |

The last row is owed to keeping more blocks, a sixteenth of the arc's size. A peer that has missed more than those still reads all of its own heads, and so do the voters that vouch.

These are one run each of an arc of 680 MB, with all four voters on two cores. We have not timed 4 GB, for want of disk.

| Trial | Result | Goal |
|---|---|---|
| `line 100mbit` | 57.1 s, which is 1.05 times what the line needs | 1.3 times |
| `away` for a minute | 2.2 s; no other voter read over 18 MB | 5 s, and 100 MB |
| `slow`: the first bytes | 37 MB by 5 s, and no live request failed | 10 s |
| Written for each byte loaded | 7.0 | 8 |

During `line` the median live write took 420 ms, and the slowest 1 s. Every packet of the ring stood in that one queue of up to 70 ms, which the copy kept full. A home's line would delay only its own peer, but we have not measured that.
