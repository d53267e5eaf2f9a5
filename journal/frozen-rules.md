# One live set of rules, and a frozen copy for stored blocks

## The problem

At c23e584, `txn` ran rules 3, 4 and 5 from one body of code, with about 70 branches on the version. Every change had to ask whether it altered an old block, and arcs under old rules
kept giving wrong answers that were mended in newer ones ([R312](bugs/R312-old-client-resends-after-a-rekey.md), [R521](bugs/R521-checks-first-across-arcs.md)).

Old rules cannot simply go. When a ring stops, some voters have applied a block that others have only stored, and a client may hold its receipt. The others must run it to the same state.

| Option | Why, or why not |
|---|---|
| Keep the branches | They had already let two changes leak into old rules, as below |
| Drop stored blocks at the upgrade | Loses confirmed writes |
| Have the laggards copy the arc | Only one voter may have applied the block, and it may be absent. A certified block that nobody has applied must run too |
| **A frozen copy** | 4,068 lines that nobody edits, and no branch in `txn`. Chosen |

`internal/legacy` is what `Execute`, `Check` and `Settled` reach, found with the type checker. It has no pool, filling, admission or queries. It shares only the base packages with `txn`, and `TestImportsPointDown` keeps it so.
The old rules charge room by `Msgsize`, which grows when a record gains even an optional field, so the copy has those sizes as constants. `blocklog/run.go` is the one place that picks.

## What guards it

**Digests.** Three random workloads, with splits, wrong clocks, quotas, pins, loans, any evidence and blocks past each bound, hash every result and every changed record. The same file was run in the trees of ec1a25e, d6ef6ac and c23e584,
each for its own rules, against their `txn`. They cover 97% of the copy's statements. Two earlier tests of this kind, of one entry to a block, went.

I expected the unchanged copy to match at once. Four of nine digests differed, because later releases had run earlier rules wrongly:

| Rules | The release that made them | Later releases |
|---|---|---|
| 3 | counts the result of a read within one arc as a vote, when it is cited to that arc | ignored it |
| 4 | fails a check whose mark has bit 7 set | took the bit to excuse one deletion |

Honest clients send the first only around a split, and never the second. A store does not say which program ran a block, so the copy follows the release that made the rules, which ran nearly all such blocks.
After that, 50 further workloads for each release, of other seeds, all matched.

**Fixtures.** With `blocklog` forced to rules 3, 4 or 5, all three releases' fixtures still passed, since their voters all ran the last block alike. In each `vN-uneven.zip`, two of four voters had applied it.
My guess was that a running ring would then show the difference. It did not: under every mutation the ring still served, and its voters ended level. So the test also opens the stopped stores,
compares their states, and compares the laggards' outcome with the receipt. That part fails under each mutation, and itself checks that no other frozen rules would do.

They were saved by `TestSaveUneven`, copied into each release's tree. For ec1a25e it lost the mark, which that client lacks, and went by a block's height, since proposals there name only their parent's certificate.

## Resends across the upgrade

Stopping old rules does not end R312 and R521, since what they remembered lasts 91 minutes.

| Option | Why, or why not |
|---|---|
| Keep the ring down for an hour | A step that can be skipped is no fix |
| Answer `outcome_unknown` to every id that old rules remembered | Most have a certain result, and an arc that stored nothing cannot know of the id |
| Always hear every arc before reporting a failed check | For ever, one silent arc would turn a certain `check_failed` into a timeout |
| Let the client tell an upgrade from the lineage | A checkpoint cuts that off |
| **The arc notes when it was upgraded, and says that its refusals are in doubt** | Chosen |

The cost is one more round for a refused write across arcs with the app's own id, for 91 minutes, and `outcome_unknown` if an arc is silent then. An arc that splits twice with no block between
loses the note in one quarter, which errs towards doubt.

A jump from rules 3 or 4 to 6 needed no migration: the first block begins the recount and the timeline, as it does after a split. `txn/upgrade_test.go` has old intents and quotas.
