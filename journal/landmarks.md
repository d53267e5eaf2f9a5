# Three hops, counting the first

The benchmark followed one path of hints and left out the first peer asked. Counting it, one path reached a holder in three hops
59% of the time at 40,000 peers. The finer fingers lay 52 peers apart, and an arc's holders span 26.

| Option | Cost | |
|---|---|---|
| 64 fingers in each level | about 70 more links for the average peer, by arithmetic, so 40,000 peers would cost well over 1.5 times what 2,000 do | rejected |
| Ask the finer fingers with `Seek` | four signed contacts to check for each point | rejected |
| Each finer finger names 8 of its neighbours, unsigned | no link, and no message, since it replaces the ping. Only changes are sent | taken |

A landmark is taken to lie at the point that was asked about, wherever it really is, so a liar cannot claim to be nearest to keys outside
its slot. Levels are now 20 times finer and not 24, so that a top-level finger a quarter of a slot off centre still covers its slot.

The benchmark now also runs the client's real lookup. At 40,000 peers, with 5% lying to clients as well, within three hops:

| | Calm | Storm |
|---|---|---|
| Before | 87.6% | 83.0% |
| With landmarks | 99.2% | 98.4% |
| With landmarks, and liars that deceive only peers | 99.98% | 99.7% |

A fourth path would probably lift the 98.4% past 99. I left it at three, since each path that reaches a holder draws a whole lineage.
The real lookup also showed that a client with one seed had one path, which one liar could stall. It now opens the other two from
the first answer.

## A shorter lineage

A month's proof is 350 links. Released verifiers insist on the first and last cohort of each quarter day, which is 240. I searched
every epoch for the shortest path that they accept, and it has 334 links, so choosing better would save under 5%. Skipping
those cohorts would halve it, but needs new verifiers, and a holder that was sent such a proof could not begin one from the next
checkpoint. Checking only f+1 signatures of a link would save time, but proofs are passed on to verifiers that check them all. I changed nothing:
a checkpoint each week gives at most about 190 kB.

Of version 0.2's overlay, on [its own links](../docs/design/links.md), only 1,000 peers were measured:
all lookups within 3 hops, calm or in the storm, and 99.9% when misled; a size error of 3.4% at p99; a slowest join of 7 s; and 5.9 messages and 1,070 bytes a second when idle, with all headers.
