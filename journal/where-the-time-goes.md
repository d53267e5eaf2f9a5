# Measuring where the time goes

## The problem

Nobody could see why a request was slow. The table of 2,560 real peers needed a patch that wrote lines to a file, and a script.
Several outages of that run could not be traced at all: a result file dropped every error's text to fit, and peers logged no change of term.
`status` said 38 MB of a home that took 190.

## The options

| Option | For | Against | |
|---|---|---|---|
| Lines in a file, behind a switch | it existed | stewards get nothing; megabytes from each host | no |
| The coordinator's times in each receipt | a client could split the arc's time from the network's by itself | about 6 bytes a result. Any change of size changes the simulator's timing, and other random draws alone had tipped 9 of 674 tests | not now |
| Histograms in the peer, a stopwatch in the client, and a sample that the lab matches by four bytes of the attempt's hash | no request's message changes, and no clocks are compared | a client alone sees the arc and the way there as one | **chosen** |
| Prometheus's or HdrHistogram's type | well kept | the first has locks and labels in the state machines, and would be linked into web pages. Neither subtracts, or packs into a result's columns | no: 90 lines of our own, tested against a sorted list |

`storm.json` at 48 peers ran 5,592,009 events with the same fingerprint before and after.

## What failed

- **Timing every step.** The queue's p99 was 138 ms in a calm ring, because resolutions wait for a block on purpose. Only votes are timed.
- **The pacer's backlog as the sign of a full uplink.** On lines of 1 Mbit/s it read 0 to 63 ms while rounds took 3 s: the queue was in the modem. A peer's mean share of its line missed it too,
  at 42% for the median voter, since the role kept moving to a peer that had rested. What it sent *while it coordinated* read 98 to 100%.
- **That share alone, in the product.** It passed its test, and failed once blocks went by the beat: a peer knows its line only by guesses, which were 58 to 257 kB/s from its own trial, and up to 1,000 from its pacer, where the line carried 125.
  The delay that its packets met needs no guess. Sampled at each commit it read 2 to 52 ms, since a commit comes when the queue has drained. Sampled as messages arrive it reads 28 to 190 ms, and 1 ms on a line with room.
- **Refusals as a sign of load, and "a key may be locked" as a sign of another arc.** The full uplink gave both. They are named only when nothing else is.
- **A coordinator as a peer that committed a block in that role.** The slowest host had lost the role before any of its blocks was committed, and so had no cause.
- **The first run of 2,560 peers showed three more.** The five slowest arcs were ones that no longer existed, since errors that name no arc went to the founding one: its halves now share them.
  Hosts whose peers stalled for 69% of the time were said to have slow disks too, since a stalled peer hears of its syncs late, and full uplinks at 28% busy. And one cause was named once for each coordinator.
- **The mean lateness of timers** was not built: a paused process has few timers due, and rings many on time between pauses. The time in which any was overdue counts each pause once.

## What it costs

32 real peers of the target's classes, 270 requests a second, on four cores of a busy machine. Shares are of all the peers' `perf` samples in 25 s, by the innermost frame of ours, in two runs each.
They leave out the scheduler's time in waking for the lab's timers, which no stack shows, so the lab's true share is higher. The first row was taken before the uplink was sampled with each message, which took a block's count from 1.4 to 3.4 µs.

| % of a peer's CPU | The lab's own delays | `--real-network`, on loopback |
|---|---|---|
| Measuring | 0.16, 0.17 | 0.12, 0.13 |
| The lab's network and disk | 4.9, 4.8 | 3.2, 3.1 |
| The lab's samples | 1.1, 1.0 | 0.8, 0.9 |

The aim for the lab's two rows together was 5%. With its own delays it misses that. On loopback peers find no delay and use TCP, so the second column says little of many hosts.

## Changes to the lab, which are no gains of the product

- A host signs a past only for its own arcs, and does not check what it has just signed. One of 256 hosts of 40,000 peers was ready in 74 and 78 s on four cores, with 274 s of CPU and 700 MB at most, under a limit of 20,000 files. Signing is nearly half of that. Its peers were not started.
- The watcher of pauses sleeps on a timer that wakes a peer once. Its gain was not measured alone.
- A preload that is kept to a stretch of the ring takes more laps, so that its arcs get the bursts that any others do. They got 16 times that in `target-sixteenth`.
- The lab gives each peer one thread, where the product takes every core once it uses 40% of one. At 2,560 peers a hot arc's coordinator used 633 ms a second and stalled for 23% of the time, on a host that lost only 2% to others.
  `--fit-threads` runs the product's rule. It is off so that runs can be compared with earlier ones, and its gain was not measured.

The simulator charges a page what Chromium pays to dial (`sim/door.go`). Not done: an old ring begins with no spares and empty directories, so its first copies and lookups cost more than they would.

Measured again on 80 peers at the defaults, with `experiments/cost/compare.py` and `--real-network`, once each:

| % of a peer's CPU | Before | With no allocation for a held packet |
|---|---|---|
| Measuring, with the voters' reports of strain | 0.33 | 0.30 |
| The lab's network and disk, without the product's own system calls | 4.5 | 4.2 |
| The lab's samples, most of it the watcher of pauses | 1.3 | 1.1 |

## The hottest account

A real run had left that account's order undecided. Simulated cuts did not, but peers that were paused half of the time did, on one seed of four, and on another once its times were widened by 25 ms as a merge widens them.

The guess was that hundreds of open adds of 1 to 10 leave too many choices, and that amounts must tell them apart. That was wrong. The sweep had fitted every balance, and 4 of about 7,000 places were still wrong:
it had put more adds between two balances than there were versions between them. The annealer mended three, failed at the fourth, and threw the whole sweep away. More retries changed nothing.

A second sweep, tried only if the first fails, treats balances with close versions as one instant and puts as few adds between them as it can. A replay still judges the order, so it cannot pass a wrong history.

| Histories ordered by sweeps alone, with reads thinned 1 to 64 times, and widened or not | One sweep | Two |
|---|--:|--:|
| The seed that it was made on | 7 of 12 | 12 of 12 |
| Three new seeds | 11 of 18 | 18 of 18 |

The real run's record was not kept, so it was not tried. Transactions of such an account are still often left out of `strictly_serializable`: 34% were covered on the first seed.
`--max-ops` checks more keys than the scenario's quarter. It is not the default, since on many hosts each checked write first waits for a sync of the lab's own.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Figure | Is |
|---|---|
| writes, reads, refused | for each arc: steps of transactions in committed blocks, queries taken as coordinator, and requests turned away for lack of time |
| backlog | how long a coordinator's next message would wait for its pacer, and then in its modem. It is sampled up to 20 times a second |
| uplink | what it sent, as a share of the rate that it has measured or paces at. A coordinator's covers only the time in that role |
| stalled | the time in which a timer was over 10 ms overdue: the machine had no core for the peer, or the peer was too busy |

Waits go into histograms whose buckets are an eighth of their value wide, or 0.25 ms. `status` and `health` cover the last 30 to 60 s.
Any card holder can ask a holder for its arc's figures, as it can for the arc's height and size. They are that holder's word.

### Why an arc is slow

| Cause | Is named when |
|---|---|
| load | it has three times the median arc's requests, and 20 a second or more; or it turns requests away, and no other cause explains that |
| starved host | the peer stalled for a tenth of the time. The lab adds a host that lost 15% of its time to others, or whose cores were 85% taken |
| slow disk | a sync takes 40 ms on average, in a peer that is not starved |
| full uplink | it was 70% busy, or the backlog was 20 ms on average in a peer that is not starved |
| fault, handoff, another arc | only the lab names these: a cut or a lost coordinator; a new epoch; a coordinator that also votes in a busy arc, or locks |

`health` asks one holder, the coordinator if it answers, so it sees only that peer's disk, uplink and stalls. The lab sees every voter's, and goes by the slowest of the quickest super-majority.

### A client

A reply's or an error's `Spent` splits one call. The client cannot tell the arc's own time from the way there and back.
The lab can, by matching the first four bytes of an attempt's hash at both ends.

### What it costs

`BenchmarkABlock` in `internal/spent` does all that a coordinator counts for one block: 3.4 µs on a 2.8 GHz Xeon. The journal has its share of a real peer's CPU.
