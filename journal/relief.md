# A coordinator on a busy machine

## The problem

On eight hosts, 1,280 calm peers had a write p99 of 1,759 ms, twice the usual. One host was losing 27% of its CPU time to other tenants.
Sorting the waits by the host of each arc's coordinator showed that it made all of the tail:

| Writes to values and lists, ms | p50 | p99 |
|---|---|---|
| Led from that host | 634 | 1,823 |
| From each of the other seven | 344 to 379 | 447 to 543 |

Slow voters cost nothing, as designed. But the role goes to the nearest voter however busy it is, and the rule against crawling needs six turns of over 320 ms.
A volunteer's server that is also transcoding a film is the same case.

## Options

| Option | Verdict |
|---|---|
| A stricter rule against crawling | Not built. Voters cannot tell a slow coordinator from large blocks or slow disks, and it earns a grudge meant for liars |
| A late coordinator simply passes to the next | Not built. When all are busy, as after a cut, the role would go round and round |
| Lateness in every ping | A record cannot gain a field |
| **The coordinator says how late it is, and a voter three times as punctual offers** | Two new messages, which older peers skip |

400 real peers in four groups of four cores, one of which also ran a hog for 28% of the time. Alternate runs, with the threshold at 4 ms:

| p99, ms | Without | With |
|---|---|---|
| Reads | 398, 347 | 320, 320 |
| Writes | 862, 829 | 781, 797 |

With no hog, and that group on three cores, one pair of runs went the other way: reads 327 and 375, writes 797 and 829.

## What failed

- At 4 ms, 174 moves came in 15 s among the 256 arcs of 10,000 real peers, and write p99 rose meanwhile. Ordinary hosts at 60% are that late.
  The threshold is now 10 ms. That is a guess from the size of the harm, and we have no run at scale with and without it.
  In the simulator, moving two thirds of the roles every 12 s takes read p99 from 296 to 344 ms, and write p99 from 683 to 692.
- When all machines became busy together, the first to notice handed on to one that had not yet. A coordinator now waits 5 s.
- The first offer won, and the heir then passed back to a nearer voter. Nearer voters now offer first.
