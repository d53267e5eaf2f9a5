# J13: retired keys can borrow the signature of a wiped voter

**Open.** If a retired cohort's keys have leaked, a voter that hears only from their holders counts as a liar, if it has lost its whole home but for its key and card, or has lost `data/` and never had the checkpoint. With f true liars, they can prove false answers to a client that has the newest checkpoint.

**Concerns** security.

**Found by** the author of [the bridges' model](../bridges-model.md). The simulator has since shown it, with four voters. It passes if the voter keeps its disk.

**Cause.** A lineage may skip from a cohort to any later one that more than f of its voters have signed in. That is sound only while a voter remembers its last seat, or the checkpoint. Both were only in `data/`.

**Fixed in part.** The home has a second copy of the checkpoints, so a lost, damaged or restored `data/` no longer brings retired or revoked keys back (`TestAWipedPeerRemembersTheNewestCheckpoint`). That costs one small file, written at each checkpoint.

**Test.** `TestRetiredKeysCannotBorrowTheSignatureOfAWipedVoter`, marked.

| Not built | Why |
|---|---|
| Keep the last seats in the home too | Deleting `data/` is the cure for a seat in a made-up cohort, or in the losing recovery, and would no longer be. It leaves a home that is lost whole |
| A peer that has lost writes signs nothing until a later checkpoint | Every wiped voter would wait for the stewards, and the ring must run without them |
| Prove cohorts by bridges alone, which need no memory | Stored receipts need skips. Since protocol 4 no running client does, so live proofs could go without them once every arc is sure to have a bridge |
