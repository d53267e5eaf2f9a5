# Wide arcs, 13 standbys, and splitting for room

**New rings have `arc_peers` 64 and 13 standbys. An arc splits at 8 GiB, or sooner if it is large beside its peers.**

## Wide arcs

A round costs nearly the same whatever it carries, so a ring's cost follows its rounds a second. The target ring now has 1,024 arcs of 4 GB, where it had 4,096.

| A prototype, once each | `arc_peers` 16 | 64 |
|---|---|---|
| A real peer's CPU, ms/s | 42 to 53 | 30 |
| Sent, kB/s | 87 | 60 |
| Simulated write p50, and calm p99, ms | 284; 397 | 287; 395 |

It costs this. A copy is four times as long, one coordinator carries four times the load, and a phone of 2 GB holds nothing of the target ring.
The size that splits an arc follows `arc_peers`, so that a ring which exists keeps its 2 GiB with no new field in its charter.

## 13 standbys

| Simulated, with narrow arcs, once each | 7 | 13 |
|---|---|---|
| Copied for a 30% cut, on three seeds, GB | 2.1, 3.1, 8.4 | 0 |
| Settled after losing 20% in a minute; 30%, s | over 184; 189 | 35; 36 |

| Simulated, with wide arcs and trickling | Seeds | Result |
|---|---|---|
| `cut-13` | 1, 2 | nothing copied, and every servable request answered |
| `lose20-13 --peers 160 --load 0.1` | 2, 3 | settled in 36 and 34 s |
| `lose30-13`, likewise | 2, 3 | 49 and 44 s |
| `target --peers 1280 --load 0.02`, before the beat | 1 | 32 arcs and no split. Settled in 34, 28 and 37 s, and broke no promise. `seated_copies` is undecided: the cut seated two peers that were still copying |

That load says nothing of whether coordinators have room at the peak. On 2,560 real peers at the peak, a median arc's coordinator sent 2.4 to 3.2 MB/s, where a cable line carries 3.75.

13 standbys store 23% more and send 8% more. Alone they do not help the refill, which [trickles](trickle.md) for that.

## Splitting for room

Peers take arcs whole. If all have a budget C and the ring is full, a wide arc is 0.85 to 1.7 times C: nobody could hold it, though the ring has room.

| Rule | Verdict |
|---|---|
| Work out from neighbours' offers how many would hold a half | A peer that cannot hold the arc offers nothing, which says nothing of a half |
| A voter reports a split if the arc takes over 40% of its own budget | Taken. It comes early, while all still have room. But it never comes if a few large servers have seats |
| It also does if the arc has had too few offers for a minute, and some peer near it offers none | Taken, for that case |
| Split for as long as either holds | A full ring would split for ever, and arcs never merge. So it stops at a quarter of `arc_peers`, and at 16: the old default. Narrow rings never split for room |

What a voter signs is unchanged, and so is the rule that a split needs q reports, so `models/seats.pml` stands. Liars can withhold their own offers, and so bring on a split where offers
are nearly too few. That gains them at most the old default's odds, which is why `init` still prints those. No game of the searching liar has an arc large enough to try it.

A large arc's halves must first be counted, by the coordinator. It is the likeliest voter to have room, so it would never have begun. Cramped voters now tell it, and it counts once q have.

The lab used to put declared data in an arc's lower half, where it split nothing. Each half now gets half, and a scenario is founded at the depth that these rules would have reached.
One trial founded 60 peers on an arc that only 12 had room for, with the rest offering nothing. It split twice, but phones kept seats beyond their budgets: a lab's founder that has never held an arc
does not ask whether arcs have become smaller. Real founders offer everything, and `TestAnArcSplitsBeforeItOutgrowsItsPeers` grows the data as a ring does.

`phones` is founded with narrow arcs by these rules. At `--load 0.05` it answered every write and settled in 47 s, but [ran short of standbys](bugs/CP3-the-last-standbys-refill-no-faster.md).

### A whole ring at once

The first run on 2,560 real peers capped every budget by a real disk with 8 GB free, though peers had been founded on three arcs of 4 GB. Every arc split for room within seconds of the others,
most of them twice, and 16% of requests were answered. Voters were out of room, so their successors' copies were urgent: 38 GB, none of it trickling.
The lab was at fault, but it shows two gaps. Nothing spread splits over time, though arcs of even size reach any limit together. And a voter that is out of room
still votes, yet its successor's copy is as urgent as a dead voter's.

The first is mended. An arc that has outgrown its size or its peers waits one of 32 turns, a minute apart, by its number's last bits reversed. So a thirty-second of the ring splits at once, and arcs that share holders are 8 minutes apart or more.
A half waits again. A split for width does not wait, since joins cause it and must settle in a minute. The cost is that an arc goes on growing for up to 31 minutes.
A random margin on each arc's limit would spread steady growth too, but not budgets that fall together. `TestArcsThatOutgrowTheirPeersTogetherSplitInTurn` has that case.
The second stays: a voter that is out of room waits for a copy only if no standby is ready, and a trickle would keep it over its capacity for half an hour.
