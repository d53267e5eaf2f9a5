# Reads past intents

**The problem.** The reads' p99 was about 450 ms and the goal is 300. Nearly all the slow ones were gets of accounts behind a
transfer's intent, and [no schedule](transaction-schedules.md) cured that.

In round trips from a transfer's start, with both arcs asked at once: the intent's block is certified at 1.5, the client has its yeses
at 3, the resolution arrives at 3.5, and its block is committed at 5.5 or later. A get that arrived at 1.5 waited for all of that,
although the outcome had been certain, and provable at the coordinator, since 3.5.

## Options

`scenarios/short-storm.json`, seed 1, in milliseconds, as calm and storm. Each row is 9cacc23 with one thing switched.

| | Read p99 | Gets of accounts over 300 ms, of 16,582 | Write p99 | Blocks | MB sent |
|---|---|---|---|---|---|
| Wait for the resolving block (rules 1) | 477, 434 | 1,340 | 688, 689 | 23,350 | 2,442 |
| See past the intent once a proposal carries its resolution | 299, 292 | 673 | 681, 686 | 23,327 | 2,420 |
| **Or send the resolution with the round of reads** | 275, 272 | 547 | 676, 684 | 23,347 | 2,438 |
| That, and the client asks all arcs at once (a53863c) | 306, 313 | 797 | 448, 424 | 23,479 | 2,462 |

The last row is a real trade: a third off the writes' p99, which meets its goal either way, for a read p99 that misses its own.

These were not built:

| Idea | Why not |
|---|---|
| Answer once the resolving block is certified | It saves one round trip of the four, and the votes save two or more |
| Arcs pass their yeses straight to each other | It saves half a round trip where the coordinators have a link. Among 4,096 arcs they seldom do, and a handshake costs two |
| Ask the other arc whether it has voted | The get then takes at least three round trips, and a second cohort's signatures |
| Sign "the old value, and this intent" at once, and add the other arc's yes later | Unsafe. An add in escrow can finish between the signing and the transfer's commit, and the answer would show the transfer without it |
| Delay resolutions to save blocks | At peak an arc already runs 10.4 blocks a second, of about 11.3 that its round trip allows, mostly for other writes |

## Why it took new rules

A get returns the version, and a later check on that version must pass. Under rules 1 a pending add took its version from the block
that resolved it, which nobody can know beforehand. The reason was that a later add may be applied first, so the reserved version
could be stale. But nobody is shown a counter while it has an undecided add, so the highest version among the adds that commit names
one state, whatever their order. That is the only change in rules 2.

The evidence reaches a voter no later than the nonce does, so the usual freshness rule also covers every write that finished before
the transfer committed. `TestHistoriesAreStrictlySerializable` now takes such reads into its histories, and `models/commit.pml` has them.

## Wrong guesses

On the first 30 s of the scenario, with all arcs asked at once, where 304 gets of accounts were slow:

- Letting a get pass a certified block that only resolves intents left 316. It was dropped.
- On top of that, holding new intents back for any waiting read left 322, and made transfers slower.

## What is left

Of the 644 slow reads by long-lived clients, 547 are still gets of accounts: those that arrive early in an intent's life, and those on
the first key of a transfer whose other key goes last. Once voters have signed the block after an intent's, they cannot tell whether
the client has its answer, so no proof of the old value is possible from that arc alone.
