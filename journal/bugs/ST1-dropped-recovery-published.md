# ST1: a dropped recovery was published by signing its file again

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** A recovery with `--accept-loss` was completed and never published. Two lost voters came back with a newer write. `sign` dropped the recovery and said to run it again. Run again, it published the recovery, and the write was lost.

**Cause.** Any recovery that a command added to the steward's chain counted as just checked. A file that is already complete is not checked against the ring, so nothing looked for returned voters.

**Fix.** A draft counts as checked only if this command halted or recounted its survivors. The advice names `recover`. An order could carry an unpublished recovery to other stewards too, so `recover` first hands that on or drops it, as other drafts do.

**Test.** `TestADroppedRecoveryIsNotPublishedFromItsFile`.

**Cost.** Signing a complete recovery that the ring lacks waits up to twice `--timeout` more.
