# A lineage while the stewards are away

## The problem

No proof could skip the first or last cohort of a 6-hour stretch, so that a checkpoint signed late still found its anchor in every
holder's path. A path therefore gained eight links a day whether or not any voter changed. After about 520 days it passed the decoder's
4,096 links, and a holder took its own record for a corrupt store (`TestAHoldingDecodesHoweverLongTheStewardsAreAway`).

Reading the code showed a second leak. A path was cut at the anchor only if that happened to be its ninth link from the end, so most
checkpoints shortened the proofs that were sent, and never what was stored.

## Options

| Option | Result |
|---|---|
| Only raise the decoder's limit | the proof passes a message's 12 MiB at about 15 months of churn instead |
| Skip across stretches once a link is 90 days old | not built. A block's time can go back after wrong clocks, and a stored path would then stop verifying |
| **Skip across stretches once a link is 2,048 epochs old, cut at the anchor wherever it is, and decode 65,536 links** | chosen. Epochs are certified and only rise |
| Send a long proof in pages | not built. It is the only one with no horizon at all, and needs every user of a lineage to ask again |

`BenchmarkColdProof`, with an epoch every 14 minutes and no peer ever returning:

| Days without a checkpoint | Before | After |
|---|---|---|
| 30 | 350 links, 796 kB | 272 links, 619 kB |
| 90 | about 1,050 links, by extrapolation | 554 links, 1.26 MB |

A path now grows with the voters' turnover alone, here by 4.7 links a day, so that churn fills a message after about three years and a
steady ring never does. The price is that a draft must be signed within some 1,500 epochs.
