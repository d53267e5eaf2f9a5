# Showing life before a transfer

**Problem.** [TX1's fix](bugs/TX1-a-late-transfer-froze-an-account.md) has a write across arcs run a probe in each arc that has given its client no result for 10 s.
That is three round trips more, and on 320 real peers it took the write p99 of clients that know the arc from about 450 ms to 660.

| Option | Round trips added | Verdict |
|---|---|---|
| No probe | 0 | TX1 is back |
| An answered read counts as life | 0 for most | Built again, in ignorance of [FH3](bugs/FH3-reads-hide-an-outage.md), whose test caught it: a read needs no disk. It gave a p99 of 428 ms on seed 21 |
| The vote waits at each coordinator for the other's word | 0.5 | A prototype gave a median transfer of 327 ms among 256 arcs. Rejected: the signed vote has left, so any one liar in either arc can play it and lock the payer, and the write ends `outcome_unknown`, not `unavailable`. It also needs every coordinator's address, and a session with it |
| **A holder answers the probe with a recent block's certificate** | 1, or 3 in a quiet arc | Chosen |

**Choice.** The probe carries the time 10 s ago. A holder that has committed a later block, and does not know its arc to be out, sends that certificate and runs nothing. The client checks it, and only then signs.
A retry is always run, since only an entry makes voters replace a dead coordinator. A liar can show only what a super-majority signed in those 10 s.

**Costs.** An idle client now has the 10 s window that a busy one always had: its transfer can lock the payer if the other arc went out within them. A holder sends about 1 kB in place of running an entry.

| Simulated, in the storm, ms. One run each | 4fdf3b8f | This, with the beat and the signer's word |
|---|---|---|
| `home-storm --narrow --seed 21`, cut off after the storm: writes' p99 | 640 | 443 |
| Its transfers: p50; p99 | 296; 699 | 306; 519 |
| The scenario below, whose clients are mostly idle: known writes' p99 | 727 | 563 |
| Its known transfers: p50; p99 | 568; 857 | 368; 687 |

**A miss.** The goal for the median transfer of a client that knows both arcs was 340 ms. A client that is idle in both needs four round trips, about 365, and no fewer keep the vote from a liar.

## A client at work

Among 1,024 arcs even a busy server has not heard from most in the last 10 s. So nearly every transfer took that round trip and two certificates, and a hot one took seven trips.
Among 40,000 real peers, the ledger's typical transfer spent 181 ms finding its arcs, against 57 among 10,240.

The probe is older than [taking back](taking-back.md). **A client that has had any result in the last 10 s, and has no arc in doubt, now skips it if its attempt has hash locks.**
If an arc is silent for 1.5 s, it takes such an attempt back in all its arcs, asked or not, since a liar in the silent one could play it in the others. The timeout then puts every arc in doubt, as before.

| `many-transfers.json` in [experiments/cost](../experiments/cost/README.md): 256 simulated arcs, seeds 71 and 72 | Before | After |
|---|---|---|
| Ordinary transfers, p50 / p99 ms | 367 / 798; 368 / 809 | **287** / 799; **287** / 795 |
| The ledger's | 327 / 915; 314 / 886 | 306 / 932; 305 / 878 |
| The hot account's | 577 / 1,110; 573 / 1,120 | 572 / 1,120; 570 / 1,100 |

"After" also has [fewer shortcuts and checks](cost-of-a-coordinator.md). The p99 did not move: it is first contacts, and transfers that vote in a row. The hot account's app is the largest, and among 256 arcs it hears from most.

**The price.** Each such client can lock keys for about 2 s in the first seconds of an outage that it meets, and for as long as that lasts if it is killed in those 2 s. Idle clients, members and large writes still ask first.

## Seeds that hold nothing

Only holders filled their directories. In wide arcs many public peers hold nothing, and as seeds they could name no holder and fetch no proof for a page. Now every public peer that is not metered fills its own.

`ringlab sim experiments/first-contacts/devices.json --load 0.15 --seed 41`, in the storm, one run each. Devices send a tenth of the target's writes, so their p90 stands for its p99.

| ms | First writes: p50; p90; p99 | Page on mobile, median: write; transfer |
|---|---|---|
| Holders only | 616; 806; 1,054 | 779; 889 |
| **Every public peer** | 611; 765; 1,002 | 750; 779 |
| That, and a lookup at once when a seed lets a client down | 611; 764; 1,013 | 749; 789 |
| Every public peer, after the beat and with [gentler lookups](clients-after-a-cut.md) | 615; 777; 1,038 | 761; 863 |

The third gained nothing, and is kept as [a patch](../experiments/first-contacts/repair-at-once.patch). The cost of the second is 16 lookups in 30 s for each such peer, until it has been round the ring.
