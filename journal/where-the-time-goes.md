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
- **The mean lateness of timers** was not built: a paused process has few timers due, and rings many on time between pauses. The time in which any was overdue counts each pause once.
