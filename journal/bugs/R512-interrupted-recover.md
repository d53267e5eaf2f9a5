# R512: `recover` could not be run again if it was interrupted as it published

**Found by** a tester of the operator's tools, on real peers.

**Showed.** After Ctrl-C between the signature and the publication, every rerun said that no voter answered, though four were up. Only `publish` helped, and nothing named it.

**Cause.** The steward already trusted the next generation's anchor, and so rejected the survivors' cohort.

**Fix.** If she has a complete, unconfirmed recovery of that arc, `recover` publishes it, with the checks that `publish` makes first. If that recovery may lose writes, it asks for `--accept-loss` again, since the interruption may have been meant.

**Tests.** `TestARecoveryThatWasInterruptedAsItPublishedCanBeRunAgain`, `TestAnInterruptedRecoveryThatMayLoseWritesNeedsConsentAgain`, and the tester's script.

**Cost.** `known.json` has one more field while a recovery is unpublished. Survivors that have started since are not added to it, as peers may have the checkpoint already.
