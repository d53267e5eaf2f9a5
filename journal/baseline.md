# Where ec1a25e stands on the nine scenarios

This is the product's code of ec1a25e in the simulator of [the harder lab](lab-network.md), with one addition: its copies fetch declared data.
It has no metered peers, and asks no router for a mapping. Each row is one run of seed 1, on the scenario's own number of peers.
Waits are the p99 of clients that have asked before, in ms, and are infinite where under 99% were answered. No run gave a wrong answer or lost a write,
as far as its keys could be read back.

| Scenario | Writes | Reads | Also | Broken promises |
|---|---|---|---|---|
| `home-storm`: calm, storm, after | 1,430; **1,400**; 1,140 | 900; **652**; 569 | the longest outage of a key was 7.5 s | none |
| `home-refill`: calm, storm, refill, after | 1,700; 3,370; 1,250; 1,690 | 935; 1,420; 570; 819 | 99.4% of the storm's writes answered; 93 GB copied | `settles` |
| `home-hot` | 50% answered | 49% | 24% of transfers | none |
| `home-ledger`, in the storm | 80% answered | 93% | 47% of transfers, and 52% when calm | `settles` |
| `home-bigapp` | 61% answered | 54% | | none |
| `home-import`: steady, flood, after | 32%; 1%; 10% answered | | 8,416 keys unreadable at the end | `no_stuck_keys` |
| `home-day` | 555 | 370 | 1.5 GB of copies a day for each peer; one key's voters changed 66 times | `settles`, once in 1,664 |
| `lanternfield` | 3% answered when calm, then almost none | 5%, then under 1% | 4,009 of 5,398 keys unreadable at the end | `no_stuck_keys`, `settles`, `no_bouncing` |
| `phones`, **its first 3 minutes only** | 7% answered as phones leave | 29% | 2,933 of 5,316 keys unreadable at the end | the same three |

The whole of `phones` was stopped after 51 minutes, at 27 of its 30 simulated ones, and left no report. It had copied 38 GB by then.
The six `home-*` runs other than `home-bigapp` were judged just before the checker's coverage was widened.

The earlier simulator gave 1,030 and 486 for the storm, and answered 84% of `home-hot`'s writes.

## Why the last two collapse

It is their age. A new client must be sent a month's lineage of half a megabyte for each arc that it uses, and `lanternfield` has about 90 such clients
a second. Only 44 of its peers can be reached. The replies fill their uplinks, which they also need for blocks, and clients that wait ask again. A peer
sends 820 kB/s, of which 220 are lineages that arrive whole, and 460 are headers, resends and messages that never do.

With `age` taken out, its calm window answers 99.3% of writes, with a p99 of 3,500 ms, and a peer sends 124 kB/s. So its traffic is no more than the links
can carry, once a proof is small.

## At 40,000 peers

`large/storm-at-once`, cut down to 20 s, took 760 CPU-seconds and 18 GB, and kept every promise that it checked. It ends before any copy begins.
At the rate of the runs above, the 5 TB of a refill would add up to 9 CPU-hours.
