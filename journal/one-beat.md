# One beat

A round costs every voter a wake-up, a signature and two packets whatever it carries, and one that commits also costs 13 checks and a sync.
With [wide arcs](wide-arcs.md) an arc takes about 25 writes and 120 reads a second, and made about 46 rounds a second for them: blocks kept 20 ms apart, and reads a third of a round trip.
[Fewer rounds](fewer-rounds.md) had stopped there, to keep the medians. The number is the p99, so we spent 16 ms of the median.

**Every round now takes all that waits, half a round after the last.** That gives 0.59 of the blocks, 0.79 of the packets and 0.66 of the signature checks, with a write p99 within 11 ms of what it was.

## What it gains

The load is `home-storm` with no storm or churn, on 160 simulated peers in four arcs. Counts are a peer's each second, from `count.go -brief` in [experiments/rounds](../experiments/rounds/README.md). Waits are p50 / p99 in ms.

| Seed | Build | Write | Read | Proposals | Read rounds | Packets | Syncs | Checks | kB sent |
|---|---|---|---|---|---|---|---|---|---|
| 5 | before | 286 / 382 | 189 / 276 | 16.2 | 4.2 | 116 | 14.0 | 275 | 79.6 |
| 5 | **the beat** | 302 / 383 | 203 / 296 | 9.4 | 0.8 | 90 | 8.1 | 178 | 67.6 |
| 6 | before | 287 / 402 | 189 / 288 | 16.2 | 4.1 | 115 | 14.1 | 279 | 80.2 |
| 6 | **the beat** | 303 / 408 | 203 / 316 | 9.5 | 1.0 | 91 | 8.4 | 185 | 69.1 |
| 7 | before | 286 / 392 | 189 / 273 | 15.6 | 4.4 | 112 | 13.3 | 260 | 76.8 |
| 7 | **the beat** | 303 / 381 | 202 / 283 | 9.3 | 1.0 | 90 | 8.0 | 176 | 66.8 |

The goal was 5 proposals, 80 packets and 130 checks. **It is missed:** those need one round in flight, and the goal of a p99 within 25 ms needs more.

## The options

These ran for 90 s on seeds 2 and 3, with 7 standbys, before the signer's word. In all but the first row a write also kept its gap after a round of reads. [beat-knobs.patch](../experiments/rounds/README.md) has them.

| Option | Write p50; both p99s | Proposals | Packets | Checks |
|---|---|---|---|---|
| Before | 286; 387, 396 | 16.4 | 111 | 284 |
| Half a round, and a crowd of 12 | 303; 395, 385 | 9.2 | 87 | 182 |
| **A crowd of 32** | 303; 402, 399 | 9.1 | 86 | 181 |
| A crowd of 6 | 295; 400, 392 | 11.2 | 92 | 202 |
| 0.6 of a round | 304; 416, 406 | 9.0 | 86 | 179 |
| 0.75 of a round | 314; 413, 407 | 6.9 | 79 | 154 |
| Resolutions may have a beat of their own | 303; 405, 400 | 9.5 | 87 | 191 |
| Resolutions ride on every commit | 303; 396, 412 | 9.3 | 87 | 189 |
| An idle arc announces after 600 ms | 304; 418, 402 | 9.1 | 86 | 182 |

A block with entries is followed by its commit one round later, which takes new entries in turn. So the gap only decides how many such chains fit in a round, and 0.5 and 0.6 cost the same.
0.75 is the next step if CPU matters more: a seventh fewer checks, for 11 ms at the median and about 20 at the p99.

**The announcing delay stays at 100 ms.** A longer one gains nothing in a wide arc, which is seldom idle for that long. It would widen the time in which a holder that crashes does not know that a write was committed, which is what [more than f old disks](../docs/design/agreement.md#more-than-f-old-disks) lean on.

## Busy arcs

An early prototype had two more rules: no gap for 64 waiting requests, and none for an arc with 80 steps a second. One rule stands for both: past 32 waiting requests the gap shrinks in proportion, down to 10 ms.
We expected hot keys to need it, and they did not. In `hot-short` on seed 2, with narrow arcs, the write p99 fell from 760 ms to 679, 688 and 674 for crowds of 32, 12 and 6, with 0.7 of the proposals: fewer certificates leave the uplink to the entries.

`experiments/knee -kind put -devices 100` shows the same. At 280 a second the waits were 783 / 1,147 and 889 / 1,203 before, and 420 / 613 and 400 / 676 after, with [compressed blocks](compressed-blocks.md) too.

**Halving the gap while helpers are in use failed.** We built it when `TestLyingOrDeadHelpersOnlyDelayAnArcBriefly` missed its median of 600 ms by 13. It saved 20 ms on 10 Mbit/s lines, and took those puts back to 544 / 793.
That test varies without the beat too: over six seeds and two liars, its median was 409 to 658 before, twice over the limit, and 419 to 440 with the beat.

## Liars

The prototype's gap followed whole rounds. Six voters that lag make those as slow as the farthest honest voter, and would have doubled it.
It now follows the time until more than f other voters have answered, which lies between the fastest honest voter's and the middle one's. `TestLaggingVotersCannotStretchTheBeat` has those six, and fails if the gap follows whole rounds.

They can still sway when a commit is expected, so a beat gives way to one for at most another gap. The gap ends at a quarter of the least timeout, and a commit never waits, so no deadline of a voter's comes near.
With rounds four times as slow as their round trips, voters do depose the coordinator for crawling. That rule times only commits.

## What it costs

- Reads wait 14 ms longer at the median, and 10 to 28 at the p99.
- A write first kept its gap after a round of reads too. In a quiet arc that made its median 18 ms longer than a lone write's, and in a wide one it saved next to nothing, so only blocks count for a write.
- Two tests described the old gaps. One asked for three blocks in flight, and now for two. The other allows the median read 20 ms, not 15, and two thirds of a round for each request, not five sixths.

## On loopback

A round there is shorter than the least gap, or has a crowd, so the beat should change little. **That is not shown.** These are `ringlab versus` with 2,048 in flight and one thread, in turn, on four cores of a machine whose other work changed each figure twofold.

| A second | Puts | Transfers | Gets |
|---|---|---|---|
| Before | 3,094; 1,485; 2,388 | 594; 703; 387 | 23,368; 10,849; 8,626 |
| The beat | 3,355; 2,095; 1,683 | 548; 523 | 11,221; 8,071 |
| And [timer slack](timer-slack.md) | 1,477; 2,095 | 309; 357 | 12,020; 10,031 |

The last row's transfers are below all the others, and should be timed again on a quiet machine. In one more run the three builds shared those cores at once, with 512 in flight, and saved 249, 271 and 316 puts a second. Its transfers were cut short.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

A round is a pair, `(term, step)`. A term has one coordinator.

1. The coordinator runs the waiting entries as a block, and proposes it with the certificate of an ancestor.
2. Each voter checks the entries' signatures, runs them on a layer in memory, and signs. It syncs first if that certificate is new to it, or the block is large or ends the epoch.
3. q signatures are a certificate. The coordinator at once names it in another proposal, empty if need be. Voters sync the named block, and also sign
   the Merkle root of its results. Their certificate commits it, if both are of one term.

So a write takes three round trips from the client. Its receipt is one certificate and a Merkle path, and any voter that was
handed the entry can give it. If a change of term leaves a block committed only through a descendant, its entries run again
and repeat their results.

### The beat

| A round leaves | When |
|---|---|
| at once | it commits a block, or none is in flight. For a write, only blocks count |
| a gap after the last | otherwise. The gap is half of the time that more than f other voters take to answer, between 10 and 125 ms, and shorter if over 32 requests wait |
| with a commit | if one is due within half a gap after that |

Liars cannot stretch the gap beyond what the middle honest voter takes, and nothing waits for more than two gaps, which is at most half of the least timeout.

At most four blocks are in flight: one fewer for each 15 ms that they queue on the uplink, unless the arc takes over 40 kB a second. A term's first block goes alone.
Entries do not join 256 KiB that are in flight already, nor any block if no client waits for them.
A proposal that would queue on the uplink goes through carriers.

### What voters are not sent

| Left out of a proposal | A voter that lacks it |
|---|---|
| The signatures of the certificate that the last proposal named too | asks for the whole proposal |
| An app's card, if the term has carried it | asks for the whole proposal |
| The lineage of a cohort whose results the block cites: all of it if it was sent in the last 10 minutes, and otherwise all but the last link of a long one | pulls it |
| The certificate of an empty block, which a later one stands for | is sent the last one after 100 ms of quiet, or at once if it has relayed an entry in the last 5 s |

Whatever one message repeats is compressed away. Proposals may overtake each other, so a voter keeps up to 32 that came before their parent.

Standbys get committed blocks every 2 s or 1 MiB, with one certificate for the batch. The coordinator only tells them the height. Each fetches
from another reachable voter, whose proposals go first, and turns to the next if that leaves it behind.

### Sizes and times

A term's first block is empty, and the next hold at most 32 KiB. The limit then follows what the arc has lately certified in one and a half times what a small block takes, and 150 ms.
It grows eightfold at most, never falls below 16 KiB, and loses at most half to one late block. So it suits an uplink, a processor or a disk alike.
A transaction that does not fit is spread first, through the voters' uplinks, while
other blocks go on.

Voters that are down are sent no read rounds and no proposals but those of large writes, as long as the others make a super-majority.
They fetch the blocks when they return.

Voters refuse a block whose time is more than 30 s ahead of their clock, or, if it has entries or ends the epoch, more than 5 minutes behind.
A clock that is put back by up to 5 minutes counts as only slowed, until it agrees or its peer restarts, so that the time runs on and deadlines still pass.
One that meets an expiry also has a fast clock, which ttls count from, and a slow one, which ends them. The first may be 3 s behind a voter's, and the second 2 s ahead.
A coordinator that swings its times within those bounds is replaced.

### Changes that wait in memory

A block is synced before it is committed, so its effects need not be. Once a block changes 32 records or more, a peer keeps committed
changes in memory, and writes each key once: after 4 s, when they fill up to a twelfth of `--memory`, or before any other write or snapshot.
After a crash it runs the stored blocks again. The code is `kv.Lazy`.
