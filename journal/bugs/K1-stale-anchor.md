# K1: one stale or lying holder got an arc anchored out of reach

**Open.** If an arc was recovered twice, and the winning side loses all of its holders, the other cannot be brought back.

**In full.** If an arc was recovered twice, and the recovery with the higher epoch then loses all of its holders, neither `checkpoint --reanchor` nor `recover` brings the other back. The arc stays out, though its holders run.

**Concerns** stewards.

**Showed.** `checkpoint` exited 0 after one holder gave a true lineage from a month before. New clients then got `unavailable` for good, and no command could find the arc.

**Cause.** The survey believed the first member that said it held the arc. Honest holders had skipped the links of that age, and the checkpoint retired the anchor that they did have a path from.

**Fix.** An anchor moves only if the arc's cohort has just committed a transaction of the visit's that changes nothing, or answered its read. Any other arc is silent, and keeps its anchor.
A read alone was not enough, since it does not get a dead coordinator replaced.

For rings that are already stranded, `checkpoint --reanchor` surveys the silent arcs with a `Trust` pinned to an earlier checkpoint's anchors. A chain drops such checkpoints, so a steward now keeps
the last 16 in `superseded.json`, and `--from` takes one out of any card, app file or draft. This trusts retired keys, so it is never automatic, and each signer must pass the flag too.

**Tests.** `TestOneLiarCannotHaveAnArcAnchoredOutOfReach`, `TestOneStaleHolderCannotHaveAnArcAnchoredOutOfReach`, `TestAnArcThatIsOutOfReachIsAnchoredAgain`.

**Cost and limits.** A checkpoint costs each arc one block. An offline signer cannot tell that a drafter surveyed honestly; the last signer checks if she is online. Re-anchoring needs some file with the checkpoint that holders do have a path from, and cannot move an anchor to a lower epoch.

**Still open.** `TestARecoveryIsAnchoredAgainAfterARivalOfAHigherEpochIsLost`, marked, shows the last of those. Checkpoints merge by taking the later anchor, so a lower one would not hold. [CR19](CR19-disks-go-back-behind-the-anchor.md) meets the same with no second recovery.
To try: let `recover` make a new generation from a cohort that an earlier checkpoint proves. That changes what survivors accept, so it needs `models/recovery.pml` first.
