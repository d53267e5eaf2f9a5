# K10: a draft for 4,096 arcs took gigabytes

**Showed.** Measured for one arc and multiplied: 20 GB of JSON after 90 days, for any revocation.

**Cause.** Every draft re-anchored every arc, and carried all the signer's cards.

**Fix.** `revoke` and `dismiss` keep the old anchors and share no cards, and `recover` moves only the lost arc's. `checkpoint` [keeps its proofs on disk](../large-checkpoints.md). An arc times out only once no arc has answered for the whole timeout.

**Tests.** `TestARevocationsDraftIsSmallHoweverOldTheAnchors`, `TestASurveyOfMoreArcsThanItHoldsAtOnceMissesNone`.

**Cost and limits.** A draft that renews 4,096 month-old anchors still takes 3 GB. Every draft carries the chain that it follows.
