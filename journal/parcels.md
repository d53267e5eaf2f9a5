# Spreading a large write before it is proposed

## Problem

A coordinator sent every block to 25 holders over its own uplink. At 10 Mbit/s a 1 MiB value stopped its arc for about 20 s, and a
transaction at the documented limit of 4 MiB was never saved. [Earlier patches](blocks-on-home-uplinks.md) only made the voters wait.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Voters pass the block itself on | the arc would still stop while they did |
| Erasure codes, pushed | parity for six liars among about a dozen helpers doubles every write's bytes, and nothing paces the senders |
| The client sends to every voter | its uplink is no better, and old clients would not |
| **Voters fetch pieces from each other first, and the proposal names them** | chosen: asking paces the sender, passes NAT and gets round a liar. Safety is untouched, since voters see whole blocks |

## Figures

`BenchmarkLargeWrites`, in simulated seconds over 9 seeds, before and after commit 598c134 and its follow-ups.

| Uplink | Transaction | Median to save | Small writes' p99 | Terms lost in all |
|---|---|---|---|---|
| 10 Mbit/s | 64 KiB | 2.0 → 1.5 | 4.5 → 0.52 | 1 → 0 |
| | 1 MiB | 17.1 → 3.9 | 21.4 → 0.67 | 14 → 0 |
| | 4 MiB | never → 10.7 | over 60 → 0.79 | 38 → 0 |
| 50 Mbit/s | 64 KiB | 0.76 → 1.3 | 0.57 → 0.34 | 0 → 0 |
| | 1 MiB | 3.8 → 1.9 | 3.4 → 0.34 | 0 → 0 |
| | 4 MiB | 13.4 → 3.2 | 15.3 → 0.35 | 2 → 0 |
| No limit | 64 KiB | 0.65 → 1.4 | 0.48 → 0.32 | 0 → 0 |
| | 4 MiB | 0.75 → 2.3 | 0.53 → 0.32 | 0 → 0 |

So a wide link with a long round trip pays. Most of that is opening connections: in one run with no limit, a first 64 KiB took 1.3 s and
the next 0.8 s.

On loopback the first version slowed a 64 KiB put (18 and 32 ms, against 12 and 17). A coordinator now lets a transaction into its blocks once a
parcel as large has taken only milliseconds, and none of 200 such puts was spread. Medians of three alternating runs of `versus/breadth`
on a busy machine, with spreading off and on, were 13 to 18 and 15 to 21 ms for 64 KiB, and 139 to 181 and 138 to 202 ms for 1 MiB.
A 10-byte put, which is never spread, differed as much: 9 to 12 and 11 to 14 ms.

Overload for 40 s on 26 peers, one seed. Bytes are those moved for each byte that the saved writes needed, and the test allows 2.

| Uplink | Offered each second | Arcs | Saved | Bytes |
|---|---|---|---|---|
| 40 Mbit/s | 6 of 100 kB | splits | 88 → 240 of 240 | 2.5 → 1.1 |
| | 12 of 50 kB | splits | 78 → 480 of 480 | 6.1 → 1.2 |
| | 60 of 10 kB, too small to spread | splits | 897 → 814 of 2,400 | 2.3 → 2.3 |
| 10 Mbit/s | 10 of 100 kB | one | 1 → 238 of 400 | 142 → 1.2 |
| | 10 of 100 kB | splits | 1 → 207 of 400 | 228 → 1.4 |
| | 2 of 1 MB | splits | 0 → 2 of 80 | none saved → 17 |

## Wrong guesses

- **A fixed threshold of 64 KiB.** The overload test passed, because it was no longer an overload. With 50 kB values it failed as before.
  Now whatever would not fit the next block is spread, from 16 KiB.
- **Spreading all that arrives.** Beyond the helpers' capacity every parcel was late: 27 to 56 saved. A window that follows how long parcels
  take, and dropping those that cannot make their deadline, gave about 200.
- **Only blocks were large.** A finisher's requests and an ended epoch's last blocks also took the main connection, and got their senders deposed.
- Not relaying a heavy app's entries at a change of term gained nothing, and was not kept. Remembering heavy apps across epochs was kept.

## What could not be deleted

We hoped for less code, and there is about 1,000 lines more. Only the kept receipts went, since a resend now moves no parcel. Pacing, reminders
and heavy apps still serve blocks of many small entries. Notices still serve cohorts with older voters: with the wait for them switched off and
9 or 18 older voters, a 1 MiB value was not saved in a minute. They can go when version 1 peers need no longer be borne.

## Resends that multiplied the work

With 1,500-byte packets and congestion windows, six helpers that claimed to have a parcel and never voted kept a 1 MiB write from being
saved in 60 s, in one seed of 12, and another took 32 s. Late pieces were asked for again and sent twice, and the client's resends were
relayed whole on the same connections. Now a piece is not sent again for 8 s, and a resend completes the voter's parcel and is relayed
by name. All 12 seeds save it, in 9 to 19 s.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

A client sends a write of over 64 KiB, or 16 KiB in an overload, only once the voter has *cleared* it, which costs a round trip. One still refused after half its timeout is `unavailable`.

1. The coordinator cuts the transaction's ops into at most 64 pieces, and offers the voters their hashes.
2. The *helpers*, which are the other voters that accept connections, each fetch a share from the coordinator. Every voter fetches
   the rest from the helpers, at the lowest priority, and checks each piece.
3. Once q voters have it all, the coordinator waits up to a quarter as long again for a few more. Then it proposes the transaction,
   and the standbys fetch the parcel.
4. The proposal names the parcel in place of the ops. Each voter puts them back, and then checks, runs and syncs the whole block as usual.

Blocks, their hashes and their stored form are the same either way. Fetched blocks and relayed entries leave out parcels too, and a
resend, a new attempt or a resolution uses the same parcel again.

### Faults and bounds

| Case | What happens |
|---|---|
| A helper is silent or sends false pieces | after 1 s and four round trips (up to 8 s if all are slow) its share is divided among the others. The coordinator is the last resort |
| A voter lacks a parcel that a proposal names | it waits for the last pieces, or says that it has none and is sent the whole block |
| Another coordinator offers the same parcel | it is asked only once the first has been late |
| A voter asks for a piece again, or a client sends its write to other voters | a piece goes to a peer at most twice in 8 s. A voter that is fetching the parcel completes it from the write, and relays only its name |
| The coordinator changes, or the epoch ends | parcels stay, so the next coordinator's offer is answered at once |
| Apps send more than the helpers carry | they take turns, each with its newest parcel, or one that an intent waits for. Those that would miss their deadline are dropped. Once one has waited 1 s, new ones are refused |
| Memory | a peer keeps at most 32 MiB of parcels, each for about 30 s after its last offer. A coordinator has at most 12 MiB offered and 32 MiB in all |

### Figures

That simulates one arc at an 80 ms round trip with 1% loss. Version 0.2 took 11.6 s to save 4 MiB over uplinks of 10 Mbit/s, and 4.1 s at 50. [The journal](figures-of-earlier-releases.md#large-writes) has other sizes.

### Limits

- With six lying helpers, version 0.1 took about 7 s for 1 MiB at 10 Mbit/s.
- Arcs that share their voters do not share out the uplinks. In version 0.1, two that were offered two 1 MB values a second at 10 Mbit/s saved almost none in time.
