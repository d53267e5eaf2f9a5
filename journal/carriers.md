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

These include the windows that end overload, values apart and the other changes of the same day. They are simulated with no CPU charged: `knee -settle 6s -all -kind KIND -cohort COHORT -rates …`, with `-devices 2000` for reads.
Each cell is the share that ended in 1.5 s at the goal's rate, on seeds 61 to 63, after lower steps. The goal is 99%. Before is the study's knee.

| Load | No fibre: before; goal | In time | Median arc: before; goal | In time |
|---|---|---|---|---|
| Transfers on one account | 100; 800 | **83, 86, 85%.** 560 holds | 200; 1,400 | **64, 81, 79%.** 97 to 99% at 1,120 |
| Puts of 1 kB | 140; 400 | 99, 100, **82%** | 200; 800 | 100, 100, 100% |
| Transfers with histories | 100; 400 | **98,** 99.9, **76%** | 200; 800 | **87, 38%,** on two seeds. 560 holds |
| CAS on one record | 100; 800 | 100, 100, 100% | 280; 2,200 | 100, 100, 100% |
| Reads of one record | 800; 3,200 | 100, 100, 100% | 3,200; 6,400 | 99.8 to 100% |

The no-fibre cells of the last two rows are from an earlier build, on seeds 51 to 53. That build missed the median's puts, CAS and reads on most of its seeds: 95 to 100%, 58 to 97%, and 63 to 100%. The median's reads here had 10 s to settle, not 6.
The no-fibre account had met 800 on seed 1, which was tuned on. There the coordinator's own line is full: a quarter of it is shortcuts to other arcs, which nobody carries.

**A jump from idle is missed.** From 1 a second to 400 puts with no fibre, 81% are in time in the first step, and then all. To 800 transfers on the median arc, 23% and then all. Two thousand new readers take 7 s.

| When the coordinator is killed: `-kind hottest -share 0.1 -limit 5s -losses N` | Before | Now, on seeds 61 to 63 |
|---|---|---|
| The median arc, twice | 25% of the writes in 1.5 s after the second loss, and over 1% unanswered | all answered |
| No fibre, once | it had collapsed already | 99.88%, all, all of that step's writes |

Six freezes of a second with no fibre, and three with it, left nothing unanswered. An ordinary arc's writes on seeds 31 to 33, before the changes to packets, took 303 to 305 ms against 303 to 309 on fibre, and 368 to 370 against 352 to 356 on cable.

**Liars.** Six that swallow leave 99.2% or more in time at 280 transfers a second on the median arc, though a fibre coordinator hardly needs carriers there. At 560 it does, on seed 61:

| Six of the seven other reachable voters | Writes in time, in two steps of 6 s |
|---|---|
| never vote, with shards turned off | 1%; 26% |
| never vote, but carry | 95%; 98% |
| hold shards up and withhold ballots | 96%; 100% |
| keep shards from a quarter of the voters and withhold ballots | 20%; 8% |

So the last kind takes away what carriers give, and about no more. Begun 2 s after a cold start, the last two left 3 to 45% in time.

**Real processes,** 19 peers with no fibre on four shared cores, one run each, with the study's `real-ramp.json --load 1.6` and `real-puts.json --load 1.43`:

| Puts a second | Before: answered; p50 / p99 ms | Now |
|---|---|---|
| 448, after a ramp | 87.9%; 2,500 / infinite | all; 918 / 1,590 |
| 400, from idle | 87.4%; 2,380 / infinite | all; 620 / 900 |

[The hottest load with a power cut](../experiments/carriers/README.md) did not tell the builds apart: both answered 99.96% or more, on cores that were full. The account's row was not run on real processes.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

The coordinator decides for each proposal, so a sudden load or a new coordinator needs no time to adapt.
Carriers cost half a round trip. A proposal goes whole if the coordinator's own line is quicker than that, counting its queue three times, since answers wait there too.
A quiet arc, or one with a fast coordinator, therefore pays nothing. A coordinator whose loop runs late also gives carriers its proposals of six packets or more.

Otherwise the proposal is cut into Reed-Solomon *shards* of one packet each, or into 53 longer ones, with one spare for every five.
The spares cover lost packets and a carrier that stalls, with no round trip.

### Who carries what

| What the coordinator sees | What it does |
|---|---|
| The middle voter's timing of a carrier's shards, which ballots bring | moves its guess halfway to what that shows |
| The arc is waiting, and more than f voters ask for one carrier's shards | takes a third of its guess, unless that is its first fault in 32 round trips and it has no strike. That is a *strike* |
| A guess falls to an eighth of the first | gives that carrier nothing. That is a strike too |
| A strike | lets the guess not rise for 8 round trips, and four times as long after each further one |
| The arc is waiting for a voter that lacks shards, and no carrier is to blame | sends that voter whole proposals for 128 round trips, while its own line has time for that, signers first. A signer that over four rounds have waited for may have two round trips of that line |

### Replies

Most of a small receipt or answer is its certificate. Once those fill a quarter of its uplink, a coordinator offers a carrier to each client that comes back: any voter or standby that accepts connections.
It then sends that carrier one message for all of its clients, and the carrier sends each its own. That also costs half a round trip, for 15 to 30 s. `internal/reply` does this.

The client still asks only the coordinator. One carrier is offered to 64 clients in a row, so that they share certificates, and it refuses or gives up clients when its own line is full.
A client that is kept waiting tells the coordinator how many replies it has had. If too few, they come straight again, and that carrier is not offered to it next.

| Invariant | Because |
|---|---|
| Lying carriers cost no more than having none, but for a few late rounds | a voter asks the coordinator for overdue shards, and liars then get none, for ever longer. With no carrier left, proposals go whole |
| A lying coordinator cannot fill a carrier's uplink or a voter's memory | a carrier drops shards once four round trips of sending wait. A voter keeps 16 proposals or 8 MiB, and 256 KiB from each voter whose manifest has not come |
