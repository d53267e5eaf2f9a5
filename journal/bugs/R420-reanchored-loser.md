# R420: `checkpoint --reanchor` unseated the recovery that served

**Found by** a tester of the fix of [R371](R371-rivals-both-serve.md), on real peers.

**Showed.** Two recoveries met, and the loser stopped. Its steward ran a routine `checkpoint`, was told that no arc answers and to add `--reanchor`, and did.
The running winner stopped, and the writes that it had saved were gone for clients. Nothing spoke of loss.

**Cause.** She remembered only the loser's peers, which answered lookups with nobody but each other. And a re-anchoring took the winner's silence for an anchor that nobody holds.

**Fix.** A holder that has stopped for a rival first names the other peers nearest the arc's centre, so stewards and clients reach the winner. Each steward who signs a re-anchoring of a recovered arc needs `--accept-loss`,
and is told what it loses. Before such a checkpoint is published, she asks the arc once more, and drops it if the arc serves.

**Tests.** `TestReanchoringDoesNotUnseatARecoveryThatServes`, and the last step of `TestOfTwoRecoveriesOnlyOneServesOnceTheyMeet`. In the tester's script, `checkpoint` now succeeds and keeps the winner.

**Cost.** A recovered arc needs `--accept-loss` to be anchored again even if it has no rival, since an old path need not show one. Publishing that waits up to twice `--timeout` longer, and until then the steward admits nobody.

**Left.** A winner behind a cut looks like one that has stopped. Stewards who accept loss then replace it.
