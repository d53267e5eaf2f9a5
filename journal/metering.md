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
