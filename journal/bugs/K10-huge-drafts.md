# K10: a draft for 4,096 arcs took gigabytes

**Showed.** Measured for one arc and multiplied: 20 GB of JSON after 90 days, for any revocation.

**Cause.** Every draft re-anchored every arc, and carried all the signer's cards.

**Fix.** `revoke` and `dismiss` keep the old anchors and share no cards, and `recover` moves only the lost arc's. `checkpoint` stops at 64 MiB of proofs and says how many arcs are left for the next. The survey frees its lineages every 256 anchors, and an arc times out only once no arc has answered for the whole timeout.

**Tests.** `TestARevocationsDraftIsSmallHoweverOldTheAnchors`, `TestASurveyOfMoreArcsThanItHoldsAtOnceMissesNone`.

**Cost and limits.** Run at 256 arcs, not at 4,096. There a 90-day-old ring needs about 80 checkpoints, and revoking a peer still fetches every lineage. A draft still carries the chain that it follows.
