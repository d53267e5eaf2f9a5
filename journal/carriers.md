# Carriers

## The problem

On [64 hosts](target-with-wide-arcs.md) a wide arc's coordinator sent 21 Mbit/s, and other voters under 1. When the role fell from fibre to cable, the arc collapsed.
The simulator gives the same 21 Mbit/s and 2,740 packets a second, so we counted there: `experiments/knee -v -share 0.1 -kind typical -rates 230`, and `-kind hottest -rates 700`.

| The coordinator's kB/s | A typical arc | The hottest | 500 devices on one account, 280 transfers a second |
|---|---|---|---|
| Proposals | 1,450 | 2,780 | |
| Answers and receipts | 410 | 640 | 940 |
| Certificates that readers asked for | 40 | 100 | 820 |
| Shortcuts to other arcs | 12 | 200 | 340 |
| With parity and headers, Mbit/s | 21 | 42 | |

Standbys were fed by other voters already, and watches cost next to nothing. [The design](../docs/design/carriers.md) is what came of it.

## Who sends a block

| Design | Adds | Verdict |
|---|---|---|
| Helpers, as before: each passes whole proposals to up to six voters | half a trip a round | They need each voter's word on its speed, a second to measure that, and three moves a round trip. The coordinator still sent 26 of 30 Mbit/s in the hottest arc, and with no fibre that failed from its start in two runs of three |
| Clients send to a carrier, which sends to all, and proposals name entries | a trip a write | The study's prototype. Six liars left 38 to 76% in time, and a jump in load stopped it |
| Clients send to both at once | nothing | Not built. The coordinator cannot know that the carrier has an entry, so one lost packet or one lying client stalls a block for all. Each entry costs 18 packets more, each device a second session, and each page a second door |
| The coordinator sends entries to a carrier as they come, and names them a beat later | half a trip a write | Not built. It leaves certificates and queries, 8 Mbit/s in the hottest arc, on the coordinator. By arithmetic it saves a cable arc 10 to 60 ms. It is the one to try for latency |
| **Shards of an erasure code, decided for each proposal** | half a trip a round | No client changes, nothing ramps up, the coordinator sends 1.2 copies, and spares cover loss and a stalled carrier |

Each manifest comes straight from the coordinator, so shards need no signature, and a replay shows no life.

### Guessing carriers' speeds

Puts of 1 kB from cold, on 30 and 10 Mbit/s lines. In time is within 1.5 s.

| Way | 280 a second | What went wrong |
|---|---|---|
| Equal shares, lowered by a bit in each ballot for who was late. Stalls rest a carrier | fine at 280, but the median arc failed at 560 | honest slow lines were rested one after another, as in R1042, until the coordinator had everything |
| Rates in bytes a second, by those bits | 5% in time | several rounds in flight struck a carrier for one fault. Seven voters were then sent whole proposals, which filled the coordinator's line and made every carrier late |
| That, once a fault, with a quick start ([the patch](../experiments/carriers/README.md)) | 58% | guesses overshot threefold before the first bit came back |
| **The middle voter's timing in ms** | 100% | guesses reach 10, 30 and 100 Mbit/s within a few proposals |

Long shards lose a packet too often, so a carrier is timed by two thirds of its own.

### When to use them

| Rule, on cable | Typical arc: write p50 / p99, ms; Mbit/s | The hottest |
|---|---|---|
| Never | 373 / 614; 23 | 22% in time |
| If whole takes 0.7 of a trip longer, with the queue once | 367 / 598; 23 | 816 / 1,302 |
| Half a trip, and the queue twice | 374 / 641; 21 | 765 / 1,004 |
| A quarter, and four times | 417 / 667; 14 | 748 / 959 |
| Always | 433 / 645; 8 | 763 / 950 |

We took half a trip and three times. Two wrong guesses were caught by old tests. The pacer's cautious first rate made fast lines use carriers and so never find out that they were fast.
And a modem's queue delays shards as much as a whole proposal, so it must not count beyond what that proposal adds.

**The contests for the best uplink stay.** Carriers make a cable coordinator safe, but its writes still take 60 ms longer than fibre's in a typical arc, and 130 in the hottest.

## Replies

Readers asked for a certificate after each read, so that they could tell if an arc went back to a backup. Voters now sign the block's height, term and time with the answers, and the asking is gone.

A carrier of replies could ask for its clients, or only pass replies on. The second adds half a trip and not a whole one, needs no rule about rights, and lets standbys carry. Its cost is that the coordinator still hears every request.

| One run each, seed 1 | Shards alone | With carried replies and shared reads |
|---|---|---|
| One account, no fibre, 800 a second: writes; reads in time | 94%; 25% | 100%; 100% |
| Reads of one record, no fibre | 93% at 1,600 | 99.98% at 3,200 |
| Those on the median arc | 98.7% at 4,500 | 100% at 6,400 |

At first a client left its carrier whenever it asked again. In an overload all did, and the coordinator had them back at the worst time. Now it says how many replies it has had.

## Packets

A typical arc sent 5,550 packets a second, and its coordinator 3,100: 1,520 of proposals, 290 of their parity, 630 of replies, 250 of their parity and 300 acknowledgements.

| Change, seeds 31 and 32 | The arc's packets a request | Write p50 / p99 | Read p50 |
|---|---|---|---|
| Before | 20.9; 19.3 | 318 / 485; 310 / 477 | 206; 204 |
| A read's ballot waits for the vote's packet | 19.4; 18.1 | 321 / 500; 311 / 470 | 214; 210 |
| **And parity only for proposals of over eight packets** | 18.0; 16.7 | 322 / 479; 311 / 489 | 211; 208 |
| And a beat of 0.75 of a round | 16.4; 15.2 | 359 / 531; 352 / 520 | 251; 247 |

**Shards cost packets:** 28 a request if always used, against 23, though the coordinator's halve. So a coordinator whose loop runs late uses them only for proposals of six packets or more. That rule has a unit test, and no measurement: the simulator has no limit on one loop.

## Failover

With no fibre, the hottest arc lost 6 to 14% of four seconds' writes on three seeds of six when its coordinator died. We took those for the runs in which the role fell to DSL first, as it had in the one that we traced.
A voter whose line is too slow now says so beforehand. One seed then got far worse, which was [CA2](bugs/CA2-a-long-message-excused-a-dead-coordinator.md). With both, six seeds of six answer everything. [CA1](bugs/CA1-a-slow-line-read-as-fibre.md) was found while counting packets.

## Large values

Parcels stay. `-kind large -devices 0`, beside 20 small writes a second, gives these waits in ms. The last column has `parcel.MinBytes` raised past any value.

| | Before | Now | No parcels |
|---|---|---|---|
| 100 kB, once a second: its p50; small writes' p99 | 1,064; 409 | 1,062; 403 | 586; 529 |
| With no fibre | 1,190; 424 | 1,251; 448 | 652; 693 |
| 1 MB, every 5 s | 9,141; 510 | 8,083; 528 | 1,559; 2,445 |
| With no fibre | 11,094; 684 | 10,900; 733 | 4,732; unanswered |

Shards are two to six times quicker for the large write, and stop the small ones meanwhile. Sending a large write ahead as paced shards would get both, and could delete most of `parcel`. It was not built.

## What it comes to

RESULTS
