# One sealed relay

Two peers behind NAT could not reach each other. So six kinds of question were each passed on by public voters, in code of their own: copies', invitations, restart probes,
ancestry, halt queries and the stewards' cues. None carried data. An arc stopped when its last public voter died ([R540](bugs/R540-last-public-voters-die-in-a-grace.md)).
The manual has [the rules](../docs/design/links.md#relays).

## Options

| Question | Option | Verdict |
|---|---|---|
| How to get through | Punching alone | Behind Linux's NAT it worked in 3 tries of 3 where both routers keep ports and drop strangers. It worked in none where one gives each destination a new port, nor, without a short-lived first packet, where one has no input filter. A relay is needed in any case |
| What is passed on | Signed messages | The relay reads them, and each costs a signature |
| | Bare packets | Cheapest, but useless to an end without UDP, and the relay cannot tell whose card to charge |
| | **Sealed packets, each a message on the two existing links** | Chosen. Cards, TCP, resending and turns come with those links. It costs 128 bytes of 1,232, and acknowledgements on both levels |
| How a relay is found | Reserved, and listed in the contact | Each lost relay is a new signed contact to spread, in mid-storm |
| | **The public peers nearest the far end** | Chosen. It has links to them already, and a relay keeps nothing for a pair |
| Who coordinates | Every voter in turn | Each arc's failovers could land on a phone |
| | Others only if no voter is public | The last public voter's death still stops the arc |
| | **Public voters, made up to f + 1** | Chosen. The usual cohort is unchanged. Cohorts stored under earlier rules keep their order of terms |

Only the chosen ones were built. The others, but for punching, are argued.

## What it costs

Simulated, with 80 ms round trips, 1% loss and 30 Mbit/s uplinks: 19 voters, four relays, 1,000 requests of each kind in a row, seeds 21 to 23.

| ms | Public coordinator | All voters behind NAT | Floor of the latter |
|---|---|---|---|
| Write, p50 | 265 | 526 to 527 | 480 |
| Write, p99 | 285 to 289 | 719 to 723 | |
| Read, p50 | 169 | 341 to 342 | 320 |
| Read, p99 | 188 to 191 | 530 to 555 | |

Each round trip is two. This is a quiet arc: a busy one would meet its coordinator's budget at each relay, and was not measured.
A copy through one relay runs at 8.2 Mbit/s from a 10 Mbit/s uplink, at 7.8 through a 10 Mbit/s relay, and at 13.6 where only the card's budget holds it.
Beside the second, the relay's own blocks take 147 ms at p90, against 89. A relay that dies, or drops all, large or one-way packets, makes the worst request take 0.4 to 0.6 s, against 0.17.

`home-storm`, at f3b3159 and with the first version of the relay and five of the six deletions. Every promise that was checked held in all six runs.

| Seed | Storm's p99 of all writes, ms | Of warm ones | kB/s sent in the storm, without copies | Settled in, s | Copied, GB |
|---|---|---|---|---|---|
| 11 | 644; 651 | 412; 410 | 107.9; 107.8 | 36.7; 37.7 | 2.1; 2.1 |
| 12 | 658; 631 | 429; 422 | 104.3; 105.5 | 30.8; 31.8 | 2.6; 0 |
| 13 | 691; 688 | 424; 429 | 108.3; 108.9 | 36.8; 35.8 | 0.75; 0.75 |

Seed 12's copies are no gain. They were all one arc's, whose first change came 16 s sooner, so that its standbys were enough.

## Punching is not called for

It could halve an all-NAT arc's waits, for pairs whose routers allow it. But placement seats public voters wherever any offers, so such an arc is rare and usually brief.
Copies come from direct holders while there are any. Look again if many arcs stay without a public voter, since a relayed write misses the 600 ms goal at p99.

## Doors

A web page calls each public peer by [its own door](doors.md), and needs a relay only for those behind NAT, as any client without UDP does.

## What went wrong first

| Guess | What happened | Now |
|---|---|---|
| Only a handshake's envelope need leave with a handshake | Dialling the next relay took longer than the timeout, so the session went round to the bad one again: 1.8 to 2.6 s | All envelopes may |
| The sender's pacing is enough | Long messages overflowed a 3 Mbit/s downlink behind the relay, and 1 MB of 8 arrived | The relay paces them too: all 8 in 34 s, with 11.7 MB received. Directly it is 24 s and 8.5 MB |
| A restarted voter can fetch from whoever answered its probe, or signed the block | That was often through a relay, and a slow voter failed its test in 4 seeds of 8, against 1 before | It asks f + 1 public voters first. One seed of 8 still fails, with no fetch relayed |
| Trying relays in turn is enough | After 9 of 11 public voters died, a steward's count missed a survivor | Every second try of a handshake goes to all, and a canvass adds the members that answered it |

## What stays

- The overlay's jury. A ping through a relay would cost a handshake for each pair of neighbours behind NAT, and a lying relay could make a peer seem dead.
- A voter behind NAT still does not summon another. A relay's fault must not become a voter's blame.
- Recovery still wants one survivor that accepts connections.
- Copies' questions are still signed, though the session now proves their sender.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Matter | Rule |
|---|---|
| Which relay | one of the 8 public peers nearest the far end. A timeout, over 9% loss or a round trip over 1 s moves the session to the next |
| For whom | any card holder, over links that the relay already has, and never between two clients |
| Budget | 2 MB/s for each card, and a quarter of that for one member. Past a quarter of the uplink for one, or half for all, packets wait with the copies. `--upload-limit` caps those, and `--metered` relays only to and from the members of arcs in which it still votes |

Simulated at 80 ms and 1% loss (`go test ./internal/node -run - -bench RelayedArc -benchtime 1x`, and `go test ./internal/link -run Relay -v`):

| | Direct | Relayed |
|---|---|---|
| Write, p50 / p99 ms | 265 / 289 | 526 / 723 |
| Read | 169 / 191 | 341 / 555 |
| A copy from a 10 Mbit/s uplink, Mbit/s | 9.4 | 8.2 |
