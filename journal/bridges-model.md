# A model of bridges, before any code

**The problem.** A device that meets an arc for the first time fetches every cohort since its checkpoint: 0.5 to 1.2 MB after a month.
At c23e584 that leaves the simulated `lanternfield` ring answering 31% of its writes. A short proof changes whom a client trusts, so it gets a model first.

| Short proof | After a month; a year | Why not |
|---|---|---|
| A checkpoint every day | | needs the root keys daily, and each device fetches about 200 kB of anchors |
| Witnesses: 13 cards near the arc | 3 kB; 3 kB | Thirteen cards that never voted can forge a cohort, and departed peers' cards pile up. With 2% colluding, some arc is forged within a year |
| Lineages that skip more, or smaller links | 989 kB, if no holder returns | still grows with every handoff |
| **Bridges:** f + 1 voters of a trusted cohort sign for a later one | 3.8 kB; 12 kB | chosen. In a trial, a first contact waited about 80 ms longer than with witnesses |

The sizes are from one simulated trial of each, with a made-up past.

## What the model shows

[`bridges.pml`](../models/bridges.pml) has a retired cohort whose keys have leaked, a split with one captured half, peers that have missed the checkpoint, and today's two rules for lineages.
It holds in 163,521 states. Each rule below is needed: without it, spin forges a cohort in a few hundred states.

| Who | Must | Or else |
|---|---|---|
| Verifier | count f + 1 **voters** of the **one** cohort at the start | lying standbys, or two cohorts' liars, make up the number |
| Verifier | keep a bridge within its start's arc and generation | a captured arc speaks for its neighbour, or outranks its own recovery |
| Verifier | at a checkpoint, drop each cohort whose proof does not pass through the new anchor | a cohort that retired keys made up survives, since its epoch is high |
| Signer | sign both ends | an honest part for a bridge from the retired cohort is used again from the anchor |
| Signer | sign only if its own proof of the far end passes through the start | a voter that missed the checkpoint signs for the made-up cohort |
| Peer | trace a cohort to its own last seat before it votes there, however it was proved | its vote lets a lineage skip to the made-up cohort |
| Peer | take no seat that is earlier than its last, even once a checkpoint shows that one to be made up | the same, with the two votes in the other order |

The trial had the first two and the fourth. Its author had seen the need for the fifth and sixth. The last is in `Directory.At` already, and the model assumed it until a review made it a variant. The third is new, and the directory lacked it for lineages too: [R700](bugs/R700-made-up-cohort-outlives-a-checkpoint.md).

## What follows for the code

- **A bridge needs no memory.** It names its start, so it is sound by induction, and a wiped voter may sign one. A lineage's skip is weaker: a vote names no start, so it rests on the voter's stored last seat.
- **A voter may sign on the strength of bridges.** The model lets it, and holds. So a run of bridges can be shortened by any f + 1 old voters who are still there, with no lineage.
- **A checkpoint voids every bridge that passes over its anchor.** Holders must make them anew from there, and send the lineage meanwhile.
- **No bridge crosses a recovery.** The recovery's checkpoint is the new start.

## Wrong guesses, and what is left out

The first plan was that a signer needs the whole lineage. The model shows that only the path matters.

Letting the honest peer forget its last seat, while its old votes still count, breaks the model through the lineage's skip, with no bridge involved.
That is a wiped voter which has also lost the checkpoint, beside f liars and a retired cohort's leaked keys.

The model has one checkpoint and one split. It has no recovery, no certified time, and nothing on how bridges are stored or how long they get.
