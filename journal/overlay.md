# Liveness is first-hand

A coordinator picks candidates from the peers round an arc's centre, so it needs their liveness and
offers within about 10 s. Nearly half cannot be dialled, and some of the rest lie.

| Source | Taken | Rejected |
|---|---|---|
| Bamboo (abstract of Rhea et al., "Handling Churn in a DHT", USENIX 2004) | Periodic repair; care over timeouts | Choosing neighbours by latency |
| Chord and Zave's analysis (from memory) | A ring with fingers | Successor pointers, whose repair can leave loops or separate rings. Here a table is a sorted set, and lost peers are still called |
| One-hop DHTs (from memory) | A full table, for the neighbourhood only | Telling every peer of every change |
| SWIM and Lifeguard (from memory) | Indirect probes; suspecting oneself first | Gossiped verdicts: a liar with a card could keep a neighbour under suspicion |

So a report of death only starts a check. Pinging all 96 neighbours every 10 s would have used most of
the message budget by arithmetic, so four guards follow each peer and tell the rest. Idle upkeep measured
4.5 messages a second at 32 peers and 6.7 at 40,000, and 6.0 once calm neighbours were pinged every 90 s and not every 30. In a 300-peer ring without liars, a join, crash or
silent loss was known to the nearest 64 within 6 s.

## Wrong guesses

- One end of an idle link does all the pinging, so the other never measured it, and stayed lenient
  after an overload had ended. Pings now carry the last reading.
- A cut-off dial-out peer went on believing in other dial-out peers, so it did not know that it was
  isolated and called its lost neighbours too seldom. Isolation now counts direct links only.
- With 3 s allowed for a first ping, 5,000 starting peers raised 20 false alarms. Two lost SYNs take
  3 s. With 3.5 s there were none.
- Tables were written and never synced, and a crash lost them.
- The tests passed on one seed and failed on most others (`-seed N` picks one). A newcomer did not introduce itself to its door, one
  empty answer slowed its surveys to every 8 s, and searches for empty finger slots checked the same contacts again and again. When
  every reply was late, the first to arrive condemned a peer whose own was a lost packet behind. With those mended, the slowest of 20
  joins among liars at 40,000 peers took 7 s, where it had taken 38.

- Then 7 seeds of 32 still failed, and wider sweeps found more:

  | Cause | Remedy |
  |---|---|
  | A reading from an overload was kept, and passed on a minute later | It is dropped when the other end pings |
  | A ping sent with the check's own counted as proof that all was well, though an overload began between the two answers | The witness must be sent 0.5 s later. That exposed checks that opened in an overload and closed after it, so the last three peers' times now count |
  | The one call after a rumour of a return went into a dial that had begun during the cut | Six calls |
  | A newcomer's surveys all went to one side | Sides take turns |
  | A newcomer with exactly 96 neighbours took them for the ring, and so looked for no more | A full set is never counted as the whole |
  | Both of a newcomer's addresses led to liars | None is possible. The test now always gives one liar and one honest peer |

## Starting together

With 32 greetings a round, each founder dialled 58 times in the busiest second. At 1 ms for each end, 160 peers on one host would want
19 cores. At 8 dials a round it is 16, or 5 cores. Letting the lower id dial first as well took the dials at 40,000 from 85 a peer to 80, and
the open links from 171 to 160. Pacing every greeting slowed joins among liars from 5 s to 8, so only a start from disk is paced.

## Open

- The suite passes on 89 of seeds 1 to 100. It now runs 40 overloads for each seed, and several new tests.

  | Seeds | Failure |
  |---|---|
  | 14, 29, 56 | One false alarm, in 3 of 4,000 overloads: two at an overload's edge, and one when a message took about 2 s |
  | 62, 70, 72, 77 | A size estimate 10 to 13% out, within half a minute of joins |
  | 64, 76 | After a tenth of the peers vanish, 96 to 97% of last hops land, and the test asks for more |
  | 80 | A dial-out peer does not see a dial-out newcomer live after 30 s among liars. Not traced |
  | 97 | A founder is wrong about its 64th nearest peer. Probably over 48 of them lie on one side. Not traced |

- A few joins in a hundred take 13 to 25 s to reach all of the 64 nearest. I guessed that a liar's answer ended the newcomer's fast
  search early. Mending that changed nothing (slowest of 150 at 6,000 peers: 18 s, then 17), and the cause is not known.

## What version 0.1's overlay cost

The method is [the manual's](../docs/design/overlay.md#figures). These are means for one peer, each second. Bytes are those sent, with TLS framing and without TCP/IP headers. A dial is a
handshake at each end.

| Peers | 32 | 100 | 1,000 | 2,000 | 5,000 | 10,000 | 40,000 | 40,000 ÷ 2,000 |
|---|---|---|---|---|---|---|---|---|
| Idle: messages sent | 4.5 | 4.7 | 5.9 | 5.9 | 5.9 | 6.0 | 6.0 | 1.02 |
| Idle: bytes | 330 | 441 | 489 | 488 | 584 | 524 | 501 | 1.03 |
| Idle: timer wake-ups | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 1.00 |
| Idle: dials | 0 | 0 | 0 | 0 | 0 | 0 | 0 | |
| Open links, in all | 30 | 89 | 127 | 130 | 148 | 155 | 160 | 1.23 |
| First minute: messages sent | 5.4 | 6.8 | 8.8 | 9.0 | 9.4 | 9.8 | 10.0 | 1.11 |
| First minute: dials | 0.25 | 0.74 | 1.05 | 1.08 | 1.24 | 1.29 | 1.33 | 1.23 |
| Its busiest second: messages sent | 31 | 43 | 46 | 46 | 55 | 61 | 59 | 1.28 |
| Its busiest second: dials | 14 | 16 | 16 | 16 | 17 | 16 | 16 | 1.00 |
| Storm: messages sent | 3.6 | 7.2 | 7.7 | 9.0 | 8.2 | 8.7 | 9.1 | 1.00 |

In the first 170 s there were 9 false alarms at 40,000 peers, 2 each at 5,000 and 10,000, and none at the other sizes.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Contacts

A peer signs a contact: its card, address, reach, whether it is leaving, its rules version and a
sequence number. The highest number stands. A peer that has lost both its disk and its clock is shown
its old contact and signs a higher one. A peer with no address only dials out.

### Who is public

A peer claims an address, by `--advertise` or its router's word, and puts it in its contact only once another peer has connected there.
It asks up to five public peers, drawn at random, to *dial back*. A public peer asks one, 15 s after it starts and then every 5 to 10 minutes, and five if that fails.

| Case | Outcome |
|---|---|
| A helper's connection comes | Public. A peer that has been refuted needs that from most who answer |
| None comes, and over two thirds of those asked deny it, three at least | Refuted: it only dials out. A public peer must be denied twice, 30 s apart, unless its address has just changed |
| Helpers are silent | No change. A public peer also draws from neighbours lost in the last hour, so its side of a cut cannot decide |
| A restart; a founder with an address | As it was; public |
| No helper has denied it, and another peer dials it | Public, so that a ring's last public peer can lose its disk |
| Its requests leave from another of its addresses, or by the other IP version | Nobody can test it, so it is public unless someone denies it. `status` says so |

So a ring with under four public peers refutes none, and only warns their owners.

### Whom a peer follows

| Tie | Who | Pinged after |
|---|---|---|
| Coordinated | an arc's coordinator and each member | 1.5 s |
| Neighbour | the 48 nearest live peers on each side | 90 s. 30 s if it gives size samples, or for 2 minutes once three neighbours have gone in quick succession |
| Finger | 32 round the ring, and 32 in each finer level that the neighbours do not cover; 16 in all for a peer that only dials out | 50 s |

Guards tell the neighbourhood of departures, and tell dial-out peers of joins and offers.

### Finding who is near

A peer finds others with one question: "which live peers near this position do I lack?" It lists those that it has, at 4 bytes each, and gets the
rest as signed contacts. A peer that is itself far from the position names the 4 nearest public peers that it knows, and the asker goes on to those.
Each peer asks about its own position at least every 8 s. It relies on what it learns of a far arc once two peers there have nothing to add, or after 8 s.

### What one peer's word can do

| A peer says | The effect |
|---|---|
| Another has died | A check of one's own. A reporter may cause 32 at once, then one every 5 s |
| Another is alive, and shows its contact | Up to six checks, 2 s apart. A contact may be years old, so until one succeeds the peer counts for nothing, not even as lost |
| A member is at some address | One more address to try in turn, until a signed one is known. It replaces only that teller's last, puts off no verdict, and is not stored |
| Here are more peers than a table holds | The table keeps 768, and makes room at the expense of whoever has brought the most |

### Lookups

Clients ask entries. Peers, and clients whose entries fail them, search the ring along three paths at once.
A peer that lacks the arc names a finger, and that a *landmark* near the key. Each finer finger names 8 of those every 48 s, in place of a ping.

### The directory

Holders, entries and clients keep each arc's newest cohort on disk, with its short proof and addresses: about 4 kB an arc after a month, and 64 MiB at most.
A record is checked against the newest checkpoint, which a client asks its seeds for, so a bad one costs only a lookup. A peer has 128 in memory, and a client 1,024.
Only arcs that are asked for are stored. Coordinators find each other in the entries' table.

### Failure detection

A peer is down if it refuses a redial, or leaves a ping unanswered for 1.5 s, or for twice its slowest recent reply, up to 10 s. The wait is longer if the fault may be local:
others are slow or silent too, or the asker was paused. For a peer that cannot be dialled, the majority of three public peers near it decides.

**Slow is not dead.** When 5 of the last 16 peers to answer took over half a second, or the peer itself runs late, its rounds, its verdicts and placement's questions all wait longer by as much. So a ring that is short of CPU sends less, not more.

A silent coordinator is seen as down within 4.5 s at an 80 ms round trip, unless lost packets have
lately made it look slow.

### Joining, restarts and cuts

A newcomer tries each joining address until it has answered and the newcomer has a full set of neighbours, at least once a minute. It never founds a ring. Tables, the offer and
the size estimate are on disk, so a restart needs no address, and with a full set of neighbours tries none. A changed table is saved every 30 s, and at once if none of the saved peers can be dialled and means to stay. A peer that starts from its disk redials
its table nearest first, 16 peers a second. Lost neighbours are called for 7 days,
at most about 2 minutes apart, and for ever if no live peer is left. When one returns, all are called.

A cut and its healing would each make every peer check on dozens at once. So while a tenth of its neighbours is away, and for 2 minutes after three have gone or returned together,
a peer sends 6 such questions a second, members and the nearest first. It then judges strangers that cannot be dialled by two guides' answers in a row, which speak of them all, if it has three guides, and with a tenth away it sends no news.
Checks on its coordinator, its guards and live members are never held back.

A peer that has run for under an hour and has seen no wide loss itself goes by the median of what its
neighbours have seen, so that joining during a cut does not make it refill arcs. One whose joining
addresses all lead to liars stays outside.

Pings carry the newest checkpoint's serial, and a peer that is behind fetches it. Any card holder may
hand a checkpoint to any peer.

### Size estimate

Up to 96 peers are counted. A larger ring is judged from the neighbour density that 16 to 32 evenly
spread peers report, without the outliers. A drop of over 12% is ignored for 75 minutes, with confidence
0.25, and so is a reading from fewer than three quarters of the sources. A newcomer's estimate is unknown
until it has met a peer that has one.

That simulates the overlay alone, with 5% liars. 40,000 peers need about 10 GB.
[A lookup took](figures-of-earlier-releases.md#the-overlays-hops-and-cost) three hops at p99, or more from one known peer, or in a large ring's storm with liars.
An idle peer sent 6 messages a second, among 2,000 peers or 40,000.

### Proofs

Bridges take 3 kB, and 2 kB more each time that two thirds of an arc's holders have left for good.
Here 10 of 19 voters stay a day, 9 stay two hours, and nobody returns. Times are from one core of a shared Intel Xeon.

| Checkpoint's age | Bridges: size; time to check | Lineage |
|---|---|---|
| a week | 29 kB; 2 ms | 299 kB; 43 ms |

A lineage holds at most 65,536 links, which is decades of that churn. `status` warns of any anchor over 90 days old.
