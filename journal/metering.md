# Bounding what a block does and what an app stores

## The problem

Only keys counted against a quota, and only a block's own bytes were bounded. Everything else was free:

| Sent | Cost, in the first release | Now |
|---|---|---|
| 21 kB of gets with a check, from a read-only device, to a full arc | 268 MB of remembered results | nothing stored |
| 150 kB of refusals of those ids | each rewrote its 4 MB memo, and Pebble panicked at 4 GiB | the block ends at 32 MiB |
| 13 kB of trims that fail afterwards, on a list of 3 million items | 17 s in one block | 0.4 s and one trim in each block |
| one entry whose card names 160,000 groups | stored twice for each transaction | refused |
| puts with `--quota 1MB`, on `ringcohort dev` | 3.96 MB of values admitted | under 1 MB |

I had guessed that the last was pending intents. It was four arcs, each admitting the whole quota, as the manual said and nobody would expect.

## Work: a rule for votes, not for results

| Option | Why not |
|---|---|
| Steps past the limit get the result "wait" | it changes what a block computes, so arcs still on rules 3 would stay open to it |
| The same under rules 3, with a far higher limit | a stored block past that limit would come out differently after the upgrade, at every holder at once |
| **Voters refuse a proposal that goes on past the limit, and run a certified block to its end** | chosen. It holds under any rules |

A single step can still be large. Where the limits on a transaction leave it unbounded (several trims, one id's memos at 128 positions, a chore),
rules 4 cut it short, and under rules 3 it is left out of new blocks. `TestBlocksComeOutAsTheyDidInEachRelease` runs 3,000 random requests and
compares one hash of every result and stored byte with the one that the first release's tree gives.

One trim still reads its whole list, since its result has the new length. And a lock lives in its key's record, so locking 128 values of 1 MiB
rewrites them. Both are bounded, and both need a new layout to become small.

## Room

Counting memos exactly as keys would stop an app with a small quota and one busy counter, and refuse the deletes of an app that has none left.
So there is one count of overhead, and an overdraft in three steps. The last step answers nothing, since a no must be stored to be final.

An arc knows one bit about its holders' disks, so it cannot give apps shares of them in advance. A default quota on cards would be too large for
a small ring and too small for a large one. The reserve uses the 5% that holders have left when they say that they are full.

A quota for the whole ring is split by the arcs' widths, which needs no word between them. It is harsh on an app whose data is one group. Moving
unused allowance between arcs, as a transfer between counters, would mend that, and is not built.

## Reads

I first meant a read across arcs to leave nothing at all. But a replayed vote would then get a second yes with newer values, and a liar could hand
the client that together with the other arc's first. So each position keeps a mark until the deadline. Those live in a space of their own, ordered by
deadline: among a million memos that last an hour, the sweep would take an hour to reach them. The same space keeps readers away from writers' ids.

Looking for other ways to take an id found one that needs no card of the app: an unsigned probe of a made-up attempt gets a certified "late", and an
unsigned resolution with that barred the id elsewhere. Only a no to a signed attempt does that now.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Whoever has a card can send any message. This page lists each kind, with the most that it can cost and what pays for it before the work is done.
A device or member is charged as its app. Within that, members take turns, and the one that holds most gives way. Links has the sizes of the budgets.

### Charges that every message meets

| Resource | Charge |
|---|---|
| Bytes on their way in or out | The sender's or receiver's card, in the link's budget. The card that holds most loses a session or a connection. Cards take turns on the uplink |
| Decoding | In proportion to the bytes that came: a message has at most 12 MiB, expands at most eightfold, and cannot claim long arrays of nothing. What it will allocate, at most 48 MiB, is counted first, and readers wait for that room |
| Time on the loop, for an app's messages and a peer's requests | Its card's equal *turn* among the requests, repaid if it runs over |
| Time on the loop, for a peer's other messages | Its *allowance*: 5% of the loop, and 100 ms at once. For a coordinator's messages about its arc, and for ballots and shards, it is 80% and 500 ms. Past that they wait in order for its turn, for up to 3 s |
| Memory, once a request has been taken in | The peer's *room*, over all of its arcs. A sender may hold no more than is left free. Beyond it, the arcs divide a reserve of a quarter as much, and another is for resolutions and other steps that free keys. A part that is kept is copied out of a message of over twice its size |

The tables give what else a kind costs. *Fixed* means a lookup in memory and at most one signature made or checked, with nothing kept that a later message does not replace.

### From any card

| Kind | Can cost | Bound or charge |
|---|---|---|
| `RequestToSend` | a small reply | Turn. 1,024 wait, for 1 s |
| `Submit` | a signature for each entry, its evidence and lineages; memory for 20 s; a relay; its run in a block | Turn and room. In one arc 32 MiB at a voter, and 1 s of backlog for each app at a coordinator. Blocks are shared among apps, and what is stored counts against the quota. 4 MiB may wait for lineages, and 16 MiB of votes across arcs are remembered |
| `Read` | memory for 5 s; a read of the disk on every voter; answers of 2 MiB a round | Turn and room. In one arc 16 MiB wait at a coordinator, and 256 queries at another voter. A round reads 16 MiB, and what a query reads beyond its answer is a debt of its app's |
| `Locate`, `Which`, `LineageAsk`, `ShortPathAsk` | a reply with a page of lineage, 1 MiB, and one of checkpoints, 2 MiB | Turn or allowance; the reply is charged to the asker |
| A `Locate` for an entry, `SignedRead` | up to seven questions to holders, a certificate's check, and a read | A share of the uplink for each card, and 256 at once |
| `PostsAsk`, `Posts` | a page of 64 posts; two signatures for each new one | Allowance. A signer has one post, which changes once in 10 s |
| `Located`, `LineagePage` | the signatures of a lineage; a pull of the rest | Turn or allowance. A page is taken only if it was asked for. One key has 128 pulls waiting, all apps 1,024 and all peers 1,024, of 64 KiB each |
| `Checkpoints`, `CheckpointSwap` | the stewards' signatures; a reply of checkpoints | Turn or allowance. The first false one ends the check. Replies to all but stewards share 1 MiB a second |
| `Neglect` | the witnesses' signatures; one message to each of the culprit's fellows | Turn or allowance. It is passed on once, and only if it is proved |
| `Watch` | memory for 80 s; hints | 65,536 keys, of which an app holds no more than it leaves free, and a device 1,024. Apps share 128 KiB of hints a second |
| `Checkup` | fixed | |
| `Unwanted` | a look at the sender's own large replies | It only frees them |
| `Cue`, `FinalAsk`, `NomineesAsk`, `CardsAsk` | a halt, a synced write, a list of cards | Fixed unless stewards have signed it |

### From any peer

| Kind | Can cost | Bound or charge |
|---|---|---|
| `Shortcut` | a resolution for each vote that it names | Turn. Its evidence counts in the 16 MiB of remembered votes |
| `Ping`, `Inquiry`, `Finding`, `SizeAsk`, `ArcSize`, `ClockAsk`, `ClockReading` | fixed; an inquiry may cause one probe | |
| `Find`, `Found`, `News` | up to 48 contacts sent or checked | Allowance. `Found` must answer a question, and news is charged to its teller |
| `WantCheckpoints` | a page of checkpoints | Four in each round of the overlay, charged to the asker |
| `Invite`, `Readiness`, `HaltQuery`, `NotHalted` | fixed | A copy needs f + 1 voters' invitations, and room |
| `RollCall`, and the answers to one | one message to another member | Only between members of one cohort, and 50 kB a second in all |
| `Envelope` | one packet passed on | A budget |
| `AncestryAsk`, `AncestryAnswer` | up to two pages of milestones read and one signed | Allowance. A stranger gets four milestones. Questions hold a leaving peer for 3 minutes at most |
| `ParcelWant`, `ParcelPiece`, `ParcelNews` | pieces sent; a hash | Allowance. It must know the parcel's name, and gets a piece twice in 8 s at most |
| `Probe`, `Standing`, `TermEnd`, `UplinkProbe` | a signature or a certificate | Allowance |
| `Receipt`, `Answers`, `Refusal`, `Redirect`, `ClearToSend`, `AskLast`, `Coming` | a certificate | Allowance. They count only for the peer's own requests |
| `Health`, `Cards`, `WatchHint` | nothing | |
| Any kind below, about a cohort that the peer does not hold | a lineage sent or asked for | One for each peer and cohort in 500 ms. 32 messages of up to 256 KiB are kept |

### From an arc's members and guests

| Kind | Can cost | Bound or charge |
|---|---|---|
| `BridgeAsk`, `BridgePart`, `BridgeMade`, `ShortPath` | two signatures made, or a path checked | Allowance |
| `Fetch`, `Chain` | about 2 MiB of blocks, or one larger, read or run | Allowance. Others get only certificates, and only certified blocks are run |
| `CopyAsk`, `CopyReport` | a snapshot, a scan of the arc, empty blocks | One snapshot for each receiver; scans take turns in slices of 256 KiB |
| `CopyFetch`, `CopyPiece` | a bucket read and sent, or checked and written | 16 wait for each receiver, in turn and within the upload limit. A piece must have been asked for |

### From an arc's voters

| Kind | Can cost | Bound or charge |
|---|---|---|
| `Proposal`, `Abridged` | a block of 6 MiB checked, run and synced | Allowance. A block's work is bounded |
| `Forward` | a signature, or a copy to each voter named; then as a proposal | Allowance. It is passed on once a round, up to 512 KiB, while the uplink has room |
| `ReadRound`, `DecidedRound` | 32 MiB read, and a signature | Allowance, and for any but the coordinator a debt for waste. Eight early rounds of 128 KiB are kept for each voter |
| `ParcelOffer` | a parcel's memory and its pieces | Only from the coordinator. The origin that has most loses one first |
| `Ballot`, `ReadBallot` | fixed | |
| `Complaint`, `Timeout`, `Pass`, `Summons`, `Charge`, `Witness` | a signature or a certificate | Allowance. One is kept for each voter |
| `Heartbeat`, `Abstain`, `RoomAsk`, `RoomAnswer`, `Copying` | fixed | |
| `Reminder` | a block or an entry sent again | Allowance |
| `Cited` | lookups | 64 at once for the peer |
| `Doubts`, `SeatReport`, `Poll`, `Owed`, `Shortage` | a signature for each voter or contact | Allowance. One is kept for each voter |
