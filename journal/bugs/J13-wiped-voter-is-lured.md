# J13: retired keys can borrow the signature of a wiped voter

**Open.** A wiped voter that hears only from thieves of a retired cohort's keys counts as a liar, so f true liars can then prove false answers.

**Past the bound.** If a retired cohort's keys have leaked, a voter that hears only from their holders counts as a liar, if it has lost its whole home but for its key and card, or has lost `data/` and never had the checkpoint. With f true liars, they can prove false answers to a client that has the newest checkpoint.

**Concerns** security.

**Found by** the author of [the bridges' model](../bridges-model.md). The simulator has since shown it, with four voters. It passes if the voter keeps its disk.

**Cause.** A lineage may skip from a cohort to any later one that more than f of its voters have signed in. That is sound only while a voter remembers its last seat, or the checkpoint. Both were only in `data/`.

**Fixed in part.** The home has a second copy of the checkpoints, so a lost, damaged or restored `data/` no longer brings retired or revoked keys back (`TestAWipedPeerRemembersTheNewestCheckpoint`). That costs one small file, written at each checkpoint.

**Test.** `TestRetiredKeysCannotBorrowTheSignatureOfAWipedVoter`, marked.

**Tried, and not kept** (`experiments/open-bugs/no-skips.patch`). No path skips from a cohort of rules 8, so stored paths and receipts stay good. It is one condition, and the marked test passes.
Clients still get bridges, but a holder needs the whole lineage since the checkpoint, and so does each newcomer to an arc. With a handoff every 14 minutes:

| Handoffs since the checkpoint | Links stored: now; then | kB sent to a newcomer: now; then |
|---|---|---|
| 10 | 9; 10 | 8; 23 |
| 100 | 29; 100 | 55; 228 |
| 1,000, or ten days | 205; 1,000 | 436; 2,270 |

At that rate a path would pass `maxLinks` in 21 months with no steward, and lose its beginning. Four tests of `lineage` failed, and were not ported. It needs a proof for holders that is short without skips.

| Not built | Why |
|---|---|
| Keep the last seats in the home too | Deleting `data/` is the cure for a seat in a made-up cohort, or in the losing recovery, and would no longer be. It leaves a home that is lost whole |
| A peer that has lost writes signs nothing until a later checkpoint | Every wiped voter would wait for the stewards, and the ring must run without them |
| Have only clients refuse skips | A client could not use an arc whose path has a skip and no bridge yet |
