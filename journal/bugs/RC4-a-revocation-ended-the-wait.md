# RC4: revoking the last holder ended the wait for it

**Found by** a tester of recovery, by reading. The simulator showed it.

**Showed.** Three voters that might have gone back waited for the fourth. A plain `revoke` of that one let them serve, though its signers may know nothing of the snapshots.

**Cause.** No word was asked of a revoked member. That is right for a halt, since it can join no recovery, but it may have the last copy of a write.

**Fix.** A voter that doubts its disk waits for a revoked member too, and so for `checkpoint --accept-outage`.

**Test.** `TestRevokingTheLastHolderDoesNotEndTheWaitForIt`.
