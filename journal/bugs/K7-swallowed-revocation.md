# K7: one liar could swallow a revocation

**Showed.** The only peer that the steward found echoed the checkpoint and kept it to itself. `revoke` exited 0, and the device went on writing.

**Cause.** `Publish` was content with one echo.

**Fix.** It now succeeds only once more than f voters of a proved cohort have the checkpoint, on their disks. It tells the voters that the survey found, and takes at most 32 addresses from any one peer.

**Tests.** `TestOneLiarCannotSwallowARevocation`, whose liar also fakes the new `CheckpointSwap`.

**Cost and limits.** Where f or fewer unrevoked voters accept connections, all of those must confirm, and they might all lie. Such a cohort must also show that it is recent. A captured arc that is the steward's only way in can still confirm falsely. If every arc has f or fewer voters up, the command fails although they have the checkpoint.
