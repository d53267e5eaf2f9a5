# A busy account that is slow for a while

## The problem

With [the signer's word](signers-word.md) and the beat, the hot streams of the target lose nothing in a plain storm. `experiments/unanswered` ran them on 320 peers in 16 arcs
while 5% lost power, through 11 handoffs: none of 37,728 writes went unanswered, and transfers took 632 / 1,179 ms. That was one seed, and no coordinator was lost.
They do fail when the busy arc's coordinator is lost, or machines pause. On 2,560 real peers, a tenth of whose hosts had half their CPU stolen, 26% of the hot writes failed.

## Four causes

| Cause | How it showed | Change |
|---|---|---|
| After a lost coordinator the arc needs 2 or 3 s for its backlog, and clients gave up on unsent writes after a quarter of their timeout | About 450 refused in 5 s, where two hot keys shared the arc | They hold them for half, for one timeout after a change of coordinator or cohort |
| A client asked the busy arc at once, only to be sent back. If its coordinator was slow, the resend or another voter's relay passed the gate and took an intent. A stalled partner then froze the account | The real run had 5,856 reads of that arc fail on a lock. A test with one pause and one dead arc freezes it | A client that knows the key takes no intents sends only the word, and the gate sends a resend back again |
| A write of unknown outcome must be withdrawn before its keys are used, and a coordinator refused withdrawals as backlog | A quarter of that run's failed writes, and a third of its reads | It takes them. The gain was not measured |
| A client throttled a transfer's arc once a vote took a sixth of the timeout, and then kept it throttled, though its uplink was a third full | Below, and [J41](bugs/J41-pauses-fail-a-busy-account.md) | A third, as for other writes, unless a voter has lately refused work |

## Figures

A lost coordinator, at 250 transfers a second from one client, with no fibre. Seed 32 was the one that failed; seed 33 lost nothing at its first loss either way.

    go run ./experiments/knee -v -seed 32 -devices 0 -cohort unlucky -rates 250,250,250 -losses 2 -step 12s -settle 2s -limit 5s -all

| Unsent writes are held for | Requests unanswered after two losses |
|---|---|
| a quarter | 132 and 0 |
| half | 0 and 0 |
| no time: all are sent | 0 and 2,900 |

Half for every request would also have doubled the time that a flood takes to be refused, so it is only for an arc that has changed hands.
Since a later fix to the size of blocks, that seed loses nothing with either hold. On seed 33 at 280 a second, the second loss still leaves 7% of the transfers unanswered with the longer one.

Pauses of 150 ms for a quarter of every peer's time, at 150 transfers a second. Each cell is the transfers refused, of about 3,000. One run's luck is large.

    go run ./experiments/knee -v -seed 51 -devices 0 -rates 150,150 -paused 0.25 -pause 150ms -step 15s -settle 3s -limit 5s -all

| | Seed 51 | Seed 52 | A flooded ledger's rate, against its rate before the flood |
|---|---|---|---|
| Before | 156 | 502 | |
| No first ask | 318 | 97 | |
| And always a third of the timeout | 0 | 0 | 0.75, which fails `TestOverloadIsRefusedEarlyAndEndsWithItsCause` |
| Or a third to begin throttling, and then a sixth | 267 | 0 in its first half | 1.4 |
| **Or a third, unless a voter has refused** | 123 | 0 | 1.4 |

So the loosest limit is best under pauses and worst in a flood. J41 stays open.

## What is left

- With pauses of 300 ms for a twentieth of the time, coordinators were deposed every few seconds, the role fell to DSL, and a hot arc refused hundreds of writes. That was before a first deposition stopped barring a voter for 5 minutes, and was not run again.
- A client's note of a busy key lasts 10 s, and new clients have none, so some first asks remain.
- A payment between two busy accounts still gives the busier an intent, so a stalled partner can freeze it. Skewed ledgers have many of those.
- During a backlog, finishers bring certificates for about one transfer in eight, which adds bytes when there is least room.
