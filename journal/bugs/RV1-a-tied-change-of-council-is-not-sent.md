# RV1: a client can miss a change of council that tied with a revocation

**Open.** If a revocation and a change of council are signed under one serial, a client that has only the revocation may never be sent the change. It then refuses the next checkpoint, if only a new steward signs that. No saved data is lost.

**Concerns** apps.

**Found by** [a review of changed tests](../testers/changed-tests-sixth.md). New default settings changed a fixture's digests, and [K11](K11-councils-merge.md)'s test then failed.

**Shows.** On 15 of 32 seeds, in version 0.5 too, the client says "signed by 0 stewards, and 1 must sign". That is with `identity.Trust` alone: what running clients and peers do next was not tried.

**Cause.** Once a later checkpoint repeats the revocation, `shorten` can drop it from the chain. `Since` then sees no tie, and sends only what follows the client's serial. No fix was tried.

**Test.** `TestARevocationAndAChangeOfCouncilMergeWhicheverDigestIsLess` is marked.
