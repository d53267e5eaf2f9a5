# RV1: a client can miss a change of council that tied with a revocation

**Fixed.** If a revocation and a change of council were signed under one serial, a client that had only the revocation might never be sent the change. It then refused the next checkpoint, if only a new steward signed that.

**Concerns** apps.

**Found by** [a review of changed tests](../testers/changed-tests-sixth.md). New default settings changed a fixture's digests, and [K11](K11-councils-merge.md)'s test then failed.

**Shows.** On 15 of 32 seeds, in version 0.5 too, the client says "signed by 0 stewards, and 1 must sign". That is with `identity.Trust` alone: what running clients and peers do next was not tried.

**Cause.** Once a later checkpoint repeats the revocation, `shorten` can drop it from the chain. `Since` then sees no tie, and sends only what follows the client's serial.

**Fix.** `shorten` keeps a checkpoint that ties with a change of council. Sending the change again to everyone at its serial passed too, but costs each such client a checkpoint where there was no tie. A chain that an earlier release has shortened stays so.

**Test.** `TestARevocationAndAChangeOfCouncilMergeWhicheverDigestIsLess`.
