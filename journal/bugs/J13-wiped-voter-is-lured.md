# J13: retired keys can borrow the signature of a wiped voter

**Open.** If a retired cohort's keys have leaked, a voter that has lost its disk and hears only from their holders counts as a liar. With f true liars, they can prove false answers to a client that has the newest checkpoint.

**Concerns** security.

**Found by** the author of [the bridges' model](../bridges-model.md). The simulator has since shown it, with four voters. It passes if the voter keeps its disk.

**Cause.** A lineage may skip from a cohort to any later one that more than f of its voters have signed in. That is sound only while a voter remembers its last seat, or the checkpoint. Both are in `data/`.

**Test.** `TestRetiredKeysCannotBorrowTheSignatureOfAWipedVoter`, marked.

| To try | What it leaves |
|---|---|
| Keep the last seats and the newest checkpoint in the home too | A home that is restored whole. The node has only one store today |
| A peer that has lost writes signs nothing until a later checkpoint | Every wiped voter would wait for the stewards, and the ring must run without them |
| Prove cohorts by bridges alone, which need no memory | Stored receipts, and clients of version 0.4, need skips |

None of those was built.
