# A simulator that is parallel and still replays

The figures are from a 32-core Xeon VM that was busy with other work, so trust the counts more than the times.

## The problem

`peak.json` with 1,000 peers is 13.7 million events, and took 318 CPU-seconds. Forty times that is hours on one core.
But a failure that cannot be replayed from its seed is of little use.

## Windows

No message arrives sooner than half the shortest round trip, 40 ms in the shipped scenarios. So all hosts can run the next 40 ms
at once, and swap what they sent afterwards. Three things make the result the same for any number of workers:

- Each host and each process has its own random stream.
- Ties in time are broken by who caused the event and that host's own count, never by a queue's order.
- Each end of a connection belongs to one host. Closing, refusing and resetting are events that travel, like messages.

With 40,000 hosts that only echo messages, one worker ran 0.33 million events a second and eight ran 2.4 million
(`BenchmarkFortyThousandHosts`). `restarts.json` with 30 peers gave the same fingerprint with one worker and with three.
Optimistic execution with rollback was not tried: the state machines cannot be copied.

A scenario with no delay has a tiny window, and gains nothing from workers.

## Wrong guesses

**That the event queue and the network would be the cost.** In the 1,000-peer profile, sending took 4% of the time and
the peers' own handlers 69%. The largest single item was looking keys up in the disks' B-trees, at 17%.

**That passing messages by pointer would keep memory small.** The heap after that run was 8.4 MiB for each peer, which would be over 300 GB at
40,000. Four fifths of it was records that each of a cohort's 26 holders had encoded for itself, in oversized buffers. Disks now
look each value up in a table of recent ones and share it. That brought the heap to 1.2 MiB for each peer, nearly half of it the trees and their keys.

**That checking every receipt offline was free.** The check starts from the charter, which at 4,096 arcs is large: in one stack dump of a
40,000-peer run, three of twelve workers were hashing it. Large rings now check a sample.

**That a flipped bit would show up as a wrong answer.** It made a peer panic on a record that it could not decode, which ended the whole
simulation. A panic now kills one peer.

## Forty thousand peers for an hour

An idle ring of 2,000 cost 37 to 43 µs for each peer and simulated second, in 7.8 events. The profile was flat, and its top lines were
first touches of memory: a host runs once in three windows, so nothing of it is in any cache.

| Change | µs for a peer and second |
|---|---|
| none | 43 |
| huge pages under the heap | 29 |
| a calendar of events by value, one map of routes for a shard, no list of connections, reading ahead | 23 |

The fingerprint stayed the same throughout, which was the test. The simulator's own share is now about a fifth, and the rest is the
peers' tables. An hour of 40,000 took 8,800 CPU-seconds, a day of 2,000 took 4,900, and a 10-minute cut of 40,000 took 7,800.

I first ran four large runs side by side, each under a tight memory limit. Half of their time went to the collector, since a storm
allocates 17 kB for each peer and second. One run at a time with all the memory is faster. The calendar also kept room for the
start's burst in each of its 256 days, which was a sixth of the heap.

A day without damping is still out of reach: it costs 155 µs or more for each peer and second, or over 7 CPU-hours at 2,000 peers.

## An old ring under traffic

The test was `target-storm` cut to 20 s of traffic, at 320 peers with seed 5300 and 7 workers, once before and once after, on a busy 32-core EPYC. Both runs had 11,032,457 events and one fingerprint.

| | Before | After | How |
|---|---|---|---|
| CPU-seconds | 346 | 247 | all of the below, not measured apart; and huge pages at every size |
| Heap that survived a collection, as traffic ended | 2.2 GB | 1.3 GB | founders share one decoded lineage; disks share keys as well as values, and keep 16 bytes for each |
| The collector's share of the cores | 8% | 3% | up to 2 GB more room for garbage, so a small ring's peak memory is no lower |
| Workers with `--log` | 1 | all | each window's lines are merged by time |

The wall time stayed at 83 to 85 s. The machine had more work than cores, and one worker that loses its core holds up the window. Workers now take the slowest shards first; that gain was not measured.

I expected one large cost, and found none. At 1,280 peers the peers' own handlers take over half of the CPU, the disks 15% and the collector 10%, and no function has over 6%. The next large gain would be to run a block once for its whole cohort. That would hide any divergence between holders, so it was not tried.

## Crashes

A disk keeps an undo entry for each unsynced write, and a crash undoes a random suffix. Cloning the tree at each sync would be simpler, but
every write after a clone copies a path of nodes. A crash also gives the host a new disk object, so a peer that a test kills in the middle of an
event can finish that event without leaving a trace.

## What the scenarios distort

A real ring's 4 TB barely grows in five minutes. A scenario's ring starts nearly empty and grew five times over in `partition.json`, from list items and
remembered requests. A phone whose budget is one fair share of the expected final size therefore fills up during the run, and writes get `full`.
That is a harder test of placement than the real load is, so scenarios declare data. `storm` now holds without that too, with phones of one fair share, though
20 of them shed arcs and some key is still moving 194 s after the storm. The estimate behind a fair share, 200 bytes for each key that a write names,
was close for `storm.json` and a third too low for `partition.json`.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Scenario | What happens |
|---|---|
| `home-refill` | three minutes of that storm, with as many newcomers, and the peak goes on while the copies are made |
| `home-hot` | the peak, plus the hottest account, record and list that a ring of 40,000 has. `hot-short` has only those |
| `home-ledger` | the storm, with one request in twenty reading or writing several keys. `ledger-short` ends with the storm. In `ledger-histories`, one app's payments also append to both accounts' lists. `ledger-collections` uses collections, and `ledger-statements` reads them too |
| `mix-*` | requests of 3 to 20 keys; bursts; moving hot keys; slow uplinks |
| `home-import` | a bulk load, which floods for half a minute |
| `home-day` | six hours of everyday churn, to count what is handed over |
| `refill-scaled`, `refill-harsh` | a small `home-refill`, and the loss of a fifth of it. With 3 standbys they break `settles`; each `-26` has 7 |
| `refill`, `refill-cut` | 80 peers through the storm and the refill, and with a cut amid that. `cut-13`, `lose20-13` and `lose30-13` have a 30% cut, or lose 20% or 30% in a minute |
| `lanternfield` | every condition at once, on a month-old ring with a tenth of the traffic from devices: a storm, the refill, a 30% cut, its healing and a power loss |
| `target` | that with web pages, watches, the hottest keys and a ledger's histories; a tenth of the peers go for good. `target-storm` ends with the storm, and `target-280s` after the cut; `target-sixteenth` loads only that much of the ring; `target-loss` forces a recovery |
| `phones` | 78% phones and 10% reachable peers, with too little room on servers, on a night when a third of the phones leave |

The others each try one thing, mostly with no limit on links.

| Scenario | What happens |
|---|---|
| `warm-account`, `ingest` | one account's transfers, and each arc's new records, double twice. They calibrate the lab |
| `peak` | the load that the ring is built for: 3 reads and 0.625 writes a second for each peer, with everyday churn |
| `storm` | the peak, while 5% of the peers vanish within a minute; windows `calm`, `storm` and `after` |
| `timeline` | for many hosts: the peak through a storm, a 30% cut and its healing |
| `storm-refill` | the storm's departures alone, with light traffic, data to copy and home uplinks, until the standbys are full again |
| `storm-return`, `storm-join` | the same, with the leavers back after 2 minutes, or with as many joining |
| `storm-10s`, `storm-at-once` | the same peers go faster |
| `growth` | 4 founders grow to 200 peers, who are then all replaced |
| `thrash` | a third of the peers have budgets that swing a fifth either way, with periods of 30 s to 20 minutes |
| `cut-random`, `cut-stretch` | 30% are cut off for 10 minutes, at random or as one stretch, while peers join both sides |
| `cut-backlog` | slow uplinks recover from a minute's cut |
| `cut-deaf`, `cut-mute` | the same two cuts, one way |
| `partition` | 30% are cut off for a minute; then one-way cuts and an isolated peer |
| `restarts` | stops, kills, freezes, clock steps, empty, old and full disks, new addresses, joins, leaves and a total blackout |
| `liars` | one peer in twenty lies while others restart |
| `devices`, `first-citations`, `old-transfers` | new clients, and transfers across arcs, on an old ring |
| `hottest-account` | one account takes 1,000 transfers and 5,000 reads a second |
| `large/*` | the storms, cuts, restarts and thrash at 40,000 peers with 4 TB declared, a day of thrash at 2,000, a ledger under liars, which needs over 32 peers, and `target-storm` on 1,024 arcs |
| `audit-*` | small rings with overlapping faults, for the sweep |

### Declared data

A lab's charter can say that each arc starts with bytes that nobody holds. They are part of the arc's certified size, so
budgets, reach, room for a seat and deadlines for copies all see a large ring, which a few minutes of traffic hardly changes.
Without them, the traffic multiplies a small data set, and peers rightly shed arcs in the middle of the run.

Nobody stores them, but a copy fetches as many bytes of filler, through the same windows and links as records. Each peer's disk
notes how much of each arc it has. So an interrupted copy resumes, and a peer that has dropped an arc or lost its disk pays again.
Hashing them takes no time. They count towards a split, and each half gets half. A scenario is founded with arcs as narrow as its data and its founders' room would have made them.

### Old rings

With `age`, the charter is that old, and each arc has changed a voter every 15 minutes since. The lab makes those cohorts up,
of holders who mostly come back, and gives the founders the lineage and bridges that a peer who saw every handoff would have kept.

### The record

`record.gob.gz` holds every request's outcome and wait, counted by the second, and each peer's status over time. It also
holds the history: each request's times, steps and results, and whether its receipt passed the offline check. When a run would
exceed `max_ops`, the history keeps only requests that touch a random sample of the keys, or the largest app's hottest.
The preload and the read-back are always kept whole. From 128 arcs up, only one receipt in 1 + arcs/128 gets the offline check, and fewer for each day of `age`;
the client still checks every answer.

### What the simulator models

| Part | Model |
|---|---|
| packets | 1,500 bytes with headers. Each crosses the sender's uplink, the path and the receiver's downlink |
| links | one queue each way for all of a host's traffic, which drops what would wait too long |
| loss | three quarters of it strikes packets singly. The rest is outages of a host's link, 10 ms long on average |
| TCP | two round trips to open; CUBIC's window, with a slow start after each pause; resends as Linux times them; closed after 7 s of silence. Copies have their own connections |
| UDP | the product's own link layer, without the sealing |
| routers | a punchable one keeps a socket's outer port and admits whoever it has written to; the others take a new port for each address. Both forget after 30 s of silence |
| disk | in memory; a crash keeps a random prefix of the unsynced writes; `damaged` flips a bit in 1% of the arcs' stored records, unnoticed by any checksum |

A peer that panics is killed and the run goes on. That is recorded as a crash, unless its disk was damaged.

It does not model lost or queued acknowledgements, other traffic in the household, the closing of idle connections, or writes that fail on a full disk.
Without `--cores`, work takes no time, so it cannot show overload. With it, packets, handshakes, signatures and syncs cost what the table in
`internal/lab/sim/cpu.go` says, and a peer waits for its turn. Clients never wait.

A ring of 40,000 needs 30 to 45 GB, and 2.5 to 10 CPU-seconds for each simulated second, from idle to a 30% cut. Give the collector
room, as with `GOGC=600 GOMEMLIMIT=42GiB`.
Traffic costs more: `target` takes about 9 CPU-seconds at 320 peers, and 20 at 1,280.

### Calibration

Version 0.1 ran [three scenarios](figures-of-earlier-releases.md#calibrating-the-lab) on real hosts with 1,500-byte packets and CUBIC. With the same code, the lab passes and fails at the same
steps, though it is kinder once an arc is overloaded.

`TestAnArcOutlivesOutagesAtEachStepOfAHandoff` begins power losses, cuts and sleeps of a second to three hours at each step of a handoff or a split. It tries 24 seeds, or as many as it is given:

    go test ./internal/lab/simring -run OutlivesOutages -handoff.first 1000 -handoff.seeds 500

`TestAnExportIsOfOneInstantWhateverBefallsIt` runs the real export against simulated peers under ten faults. Its goroutines make a seed's runs differ a little.

    go test ./internal/node -run TestAnExportIsOfOneInstant -export-seeds 8 -export-rounds 8

| Part | Runs | When |
|---|---|---|
| `static` | the linter, builds for other systems, and the models | throughout, on idle processors |
| `simulated` | packages whose tests read no real clock | likewise |
| `real` | all other packages, and the TypeScript client | first |
| `race` | packages that have goroutines, under the race detector | next |
| `quiet` | tests that hold real processes to short times | last, and alone |
