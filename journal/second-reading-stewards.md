# A second reading of the stewards' fixes

A model made this reading, and wrote none of the fixes. "Read" means that no new test was run.

| Fix | Tried | Came of it |
|---|---|---|
| K11 | One arc's voters with a departed steward's key, among 120 peers, and against a steward | Broken both ways: [R80](bugs/R80-former-council-and-one-arc.md), fixed. Merging was then run among 240 peers, and among 120 on six seeds |
| N3 | 1,024 genuine checkpoints from a departed steward's key | Each was checked and merged. Fixed in R80 |
| K15 | A checkpoint that arrives during the handshake; strangers' frames | [R81](bugs/R81-strangers-card.md), fixed |
| K1, K2 | A draft that re-anchors a serving arc, and one that is 11 days old | [R82](bugs/R82-reanchoring-a-serving-arc.md), fixed. Read: merging keeps an anchor from moving to an earlier generation or epoch |
| Y3 | A client whose newest checkpoint missed the revocation | [R87](bugs/R87-missed-revocation-and-sealing.md), fixed |
| Y5 | A request id that was used before the rekey | [R83](bugs/R83-refused-value.md), open |
| K7 | A captured arc as the only way in. Read: cohorts with few voters that accept connections | [R84](bugs/R84-captured-way-in.md), open. Such a cohort misleads only if all of those voters lie and no honest peer is told |
| K8 | An arc with no holder left | [R85](bugs/R85-no-holder-left.md), open. Read: a captured arc that splits past the survey's bound holds back the anchor that it shares with its siblings |
| K10 | Read | What is left at 4,096 arcs is a cost: each checkpoint succeeds, and says how many arcs it leaves. A captured arc with a 64 MiB lineage could use up each draft's room, in a ring of over 256 anchors. That was not run |
| K9 | Its simulated test on four other seeds. A steward of d6ef6ac revoked a device on new peers | Held |
| X1, K5, K16, K21 | Read | Nothing found |

## Changed tests

| Test | Verdict |
|---|---|
| `TestStewardsWhoHaveLeftOfficeAddNoLateCheckpoint` | The reversal is right. The sitting council signed that change, and K11 wants it to hold in any order. The refusal had kept the chain loadable, which the test's helper still checks. It now also checks who sits, and that the old council signs nothing more |
| `TestUnsignedCheckpointsCostLittleToRefuse` | Counting is as strict as timing, but the 65,536 checkpoints had gone. They are back, in both paths |
| `TestStoredCheckpointsLoadAgain`, `TestOneLiarCannotSwallowARevocation` | Stricter |
| The two that gained a flag for K21, and K6's helper | As strict |
| `TestOneSilentArcHoldsUpNoRevocation` | Stricter: it also recovers the other half |
| `TestTrustNeedsEveryRule` | It named code that had moved. Both rules are removed again where they now are, with two more, and all are caught |
