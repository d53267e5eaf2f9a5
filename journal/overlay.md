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
