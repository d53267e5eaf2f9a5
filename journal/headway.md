# Headway

**The problem.** One account on the median arc missed its goal of 1,400 transfers a second, though the coordinator's uplink was a third empty. Each block's size and time showed why:

| Certified at, ms | Entries | Took, ms |
|--:|--:|--:|
| 26,174 | 243; 0; 47; 42 | 270; 270; 241; 201 |
| 26,410 | 233; 0; 7; 39 | 236; 236; 226; 172 |
| 26,650 | 272; 24; 0; 45 | 239; 239; 239; 196 |

Four blocks may be in flight, and they had bunched as buses do. One that follows a pause is large and slow, and the next three wait for it at the voters. All four are certified together, so their commits leave together, nearly empty, and fill the window.
Entries then wait a whole round for the next place. Evenly spaced, the same load has blocks of about 50, which take 150 ms.

**The rule.** In a laden arc beyond a local network, a block that fills the window keeps a quarter of a round from the last, even if it commits one. The round is the beat's, which liars cannot stretch.
A certificate is not taken in until its commit may leave, since one that is passed over cannot be named.

| Its own gain: writes in time; p50 / p99 ms | Without | With |
|---|---|---|
| One account, median arc, 1,400 a second, seed 1, which was tuned on | 88%; 1,316 / 2,044 | 100%; 948 / 1,145 |
| Seeds 2 and 3 † | 84%; 1,337 / 3,100. 97%; 1,160 / 1,769 | 99.8%; 968 / 1,176. 99.9%; 1,037 / 1,311 |
| A typical arc at 230 a second † | 311 / 490; 311 / 481 | 312 / 456; 310 / 485 |
| The hottest with no fibre † | 731 / 1,266; 696 / 886 | 740 / 900; 709 / 920 |

† With the next change too.

## One outage struck every carrier

Puts with no fibre, at 85% of what the uplinks carry, failed more often with headway. In the traces one proposal was late, and all carriers' guesses fell to a third at once.
The lab's lines lose a quarter of their packets in outages of up to 20 ms, and one on the coordinator's takes every carrier's shards. The coordinator then carried too much itself.

So a carrier with no strike may be waited for once in 32 round trips. The first form forgave carriers with strikes too, and liars then delayed 13 rounds where a test allows 9.

| Seeds of six that miss 400 puts a second | No warning | A warning |
|---|--:|--:|
| No headway | 3 | 2 |
| Headway | 4 | **1** |

That is few seeds of a noisy load: an hour's other changes had taken the first cell from 1 to 3.

## What failed

| Tried | Result |
|---|---|
| A block takes at most a half, third or quarter of the window's bytes | 3 to 7 of 12 runs of puts failed, against 1 or 2. The window grows by what blocks carry, so it stayed small after a hitch |
| A fifth of a round; or holding blocks with two in flight too | About the same, on one seed |
| A carrier is blamed only for more than its part of the spares | No run changed at all: late shards are lost together |
| [Every voter puts off votes on crowded keys](../experiments/carriers/README.md), so that none is relayed into an intent | After a second lost coordinator, the median read took 324 to 433 ms, not 453 to 524. Writes and jumps from idle were no better, for 55 lines |

## The knees

    experiments/knee/table.sh KNEE 91 92 93

Each cell is the share that ended in 1.5 s at the goal's rate, on three new seeds. The goal is 99%. Runs are simulated, with no CPU charged. "Before" is [the last table](carriers.md#what-it-comes-to), on other seeds.

| Load | No fibre: goal | Before, % | Now | Median arc: goal | Before, % | Now |
|---|--:|---|---|--:|---|---|
| Transfers on one account | 800 | 83 to 86 | **96**, 100, 100% | 1,400 | 64 to 81 | 100, 100, 99.4% |
| Puts of 1 kB | 400 | 82 to 100 | 100, 100, **87**% | 800 | 100 | 100, 100, 100% |
| Transfers with histories | 400 | 76 to 99.9 | 99.9, 100, 99.0% | 800 | 38 to 87 | **84**, 100, **97**% |
| CAS on one record | 800 | 100 | 100, 100, 100% | 2,200 | 100 | 100, 100, 100% |
| Reads of one record | 3,200 | 100 | 99.3, **68**, 100% | 6,400 | 99.8 to 100 | 100, 100, 100% |

**A jump from idle is still missed.** Five hundred devices make first contact at once, replies have no carriers yet, and the role may move twice in those seconds.
From 2 to 6 s after a jump to 400 puts with no fibre, **78**, **89**, **83**% are in time, and from 8 to 12 s 100, 100, 100%. For 800 transfers on the median arc it is **35**, **3**, **2**%, and then 100, **93**, **42**%.

**Six liars,** at 280 transfers a second on the median arc: if they starve, 99.2, **98**, 99.9% in the first step and 100, 100, 100% in the second. If they swallow, 99.2, **96**, 99.9% and 100, 100, 100%. A fibre coordinator needs no shards there, so that is the cost of lying carriers of replies.

**Real processes,** one run each on four shared cores: 400 puts a second with no fibre were all answered, in 481 / 681 ms, where they had taken 620 / 900. The account's row is not confirmed: the study's scenario now has one arc, and two would need more cores.

**Single cells swing.** The table is of 3df21c62. A build of 40 minutes before missed other seeds of the same rows: 98% for the account with no fibre, 94 and 98% for its histories, and 95 and 77% for reads.
In the last of those the role stayed on a full cable line, though two voters had fibre. 9d1a9e54 does that on another seed. For reads with no fibre it passed four seeds of four, and these builds six runs of nine. That was not traced.
