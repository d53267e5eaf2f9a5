# Copies at their links' speed

A dead voter's seat can wait for a copy, and in refill runs copies took up to 3.5 times what their links needed. A trial with one arc found four causes:
a fixed window of 16 pieces, TCP where there is no UDP, lines shared with copies that nothing waits for, and holders behind NAT. The first three are mended.

## What each change gains

Simulated seconds until the first copy ends, with the last in brackets, on one seed at 80 ms and 1% loss. They include a few seconds for joining and the manifest.
The last row is `BenchmarkSeatAmongArcs` in `internal/handoff`, and the rest are `BenchmarkCopyTime` in `internal/lab/simring`.

| Case | Link needs | Before | Window alone | Lanes alone | All, with urgency |
|---|---|---|---|---|---|
| `cable` | 48 | 54 | 55 | | 54 |
| `fast-line` | 16 | 47 | 20 | | **20** |
| `fast-line-least-memory` | 16 | 47 | 20 | | **20** |
| `slow-line` | 48 | 108 | 62 | | **73** |
| `slow-holders` | 42 | 70 | 68 | | 75, worse |
| `mixed-holders` | 32 | 72 | | | **44** |
| `no-udp` | 48 | 183 | 187 | 76 | **61** |
| `no-udp-slow-line` | 48 | 54 | 57 | 54 | 56, worse |
| `three-newcomers`, whose holders' uplinks need 103 | 48 | 116 (116) | 116 (116) | | 116 (117) |
| `seat-among-newcomers` | 48 | 118 (118) | 118 (119) | | **58** (123) |
| a seat among four arcs | 48 | | 206 (207) | | **56** (208) |

"Window alone" is rule 2 below, except in the last row. The last two rows' gains are urgency's alone: at the holders, and at the receiver.

## The window

A piece's time is the window over the path's rate. So the window grows by one for each piece that takes under 2 s, the wait that a holder already gets, and shrinks by one for each other.
A fixed 64 had doubled a fast line's speed, but bounds no memory and suits only that line. I had not expected 16 to be too *many*: sixteen senders at once halve a 5 Mbit/s line's yield.
The hard part is telling a full downlink from slow holders, since both make pieces late.

| Rule | `slow-line` | Its fault |
|---|---|---|
| 1. A piece is late past 2 s, or 1.5 times the quickest | 62 | one holder's queue narrowed the whole window: `no-udp` took 227 |
| 2. And the wait behind the same holder's pieces does not count | 62 | with 3 fast holders of 19, 200 s against 38 before ([R774](bugs/R774-window-with-mixed-holders.md)) |
| 3. And a piece is excused if another took under a second meanwhile | 65 | with 3 that are a little faster, 125 s against 66 |
| **4. Or if any prompt piece overtook it** | 73, and 77 over three seeds | those two cases take 29 and 59 s |

Rule 4 gives up some of the slow line's gain, and was never much worse than the old window. Rules 2 and 3 are under [experiments](../experiments/copies/README.md).
The slow line's test was written for rule 2 with a limit of 72 s, and has 90 s for rule 4.

## Keeping the window small

Rule 4 let the window run away on a slow line, for the three causes in [R900](bugs/R900-copy-window-on-a-slow-line.md). The tables above are from before that fix.

| Causes mended | Runs of 48 whose window passes 12 | `slow-line`, mean of 14 seeds (worst) | Its fault |
|---|---|---|---|
| None | 27 | 84 (98) | |
| 1 | 6 of 24 | 73, on four seeds | |
| 1 and 2 | 0 | 72 (90) | with 19 holders, overtaken pieces took the window to 22 |
| 1 and 2, and an overtaken piece never widens the window | 0 | 65 (71) | with 3 holders that are a little faster, 100 s against 57 |
| **1, 2 and 3** | 0 | 70 (81) | see below |

On 48 other seeds the widest window fell from 15 to 9. These are means of seeds 101 to 103, which were not tuned on:

| Case | Before | After |
|---|---|---|
| `slow-line` | 79 | 71 |
| `slow-holders` | 75 | 70 |
| the fast holders turn slow | 78 | 74 |
| `mixed-holders` | 48 | 51, worse |
| 3 fast holders of 19 | 30 | 33, worse |
| 3 that are a little faster | 58 | 63, worse |

`cable`, both fast lines and both cases without UDP moved by under a second. The two benchmarks with three newcomers were not measured again.
The cost with mixed holders was not traced. Leaving a holder's own queue out of the bound for cause 2 did not remove it.

## Lanes

With 1, 2, 4 and 8 connections to each holder, `no-udp` takes 187, 107, 61 and 55 s. Eight could take 152 of a small machine's 192 connections for one arc, so it is four.
A copy's messages take them in turn, so no message names one. BBR was not tried: it is a choice of the holder's kernel, and the simulator lacks it.

## Urgency

A holder favoured voters only in its own queue, which is empty unless it has an upload limit or is busy. Now the link layer gives other copies one bulk packet in eight, and all that is left over.
Holding those pieces back instead would idle the uplink whenever the urgent receiver is slow (argued). Each piece says whether a seat waits, which is how a newcomer learns it.
Its other copies keep to one fetch only while the urgent one outpaces them, so one that trickles holds none back. Over TCP, only the receiver's half works.

## Writes in a storm

`ringlab sim experiments/copies/copy-storm.json --seed N`: 48 peers on home links lose a fifth, and refill four arcs of 180 MB. Each run has about 2,400 writes, and all were answered.

| Seed | Write p99 before, ms | After | Rules 2 and 3 | Settled before, s | After | Last slow copy ended before, s | After |
|---|---|---|---|---|---|---|---|
| 6801 | 575 | 577 | 628, 525 | 65 | 65 | 65 | 65 |
| 6802 | 603 | 630 | 630, 647 | 83 | 78 | 165 or later | 78 |
| 6803 | 517 | **603** | 563, 551 | 88 | 64 | 165 or later | 64 |
| 6804 | 455 | 461 | 481, 461 | 41 | 43 | none | none |
| 6805 | 445 | 461 | 459, 461 | 63 | 59 | 165 or later | none |

The mean p99 rose by 5%, within the tenth that was allowed. **One seed rose by 17%,** and its cause was not traced. Nothing here was timed on real peers.

## Not done

A peer behind NAT still fetches only from public voters. Public standbys would add about a third to their uplinks, which matters only where those are the limit, as in `three-newcomers`.
But a seat waits only when no standby is left, so they would not help the copies that matter (argued). A relay would bring in all 19 voters.
