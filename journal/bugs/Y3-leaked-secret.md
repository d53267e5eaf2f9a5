# Y3: after a leaked file was revoked, each start still sealed a write with its secret

**Showed.** With every peer holding the revocation, a rekeyed file's first write could be opened with the thief's secrets. For one-shot commands that was every write.

**Cause.** The client chose the secret before it had asked any peer.

**Fix.** While a file has a predecessor that it does not know to be revoked, each write first asks its arc's voters for their checkpoints. It waits for more than f of them, or half of those that accept connections, and is then sealed again if need be. Writes to one arc share a round. Accepting a card that was signed after the revocation ends the asking for good.

**Tests.** `TestNoWriteIsSealedWithALeakedSecretAfterItsRevocation`, `TestARunningClientSealsItsNextWriteWithTheNewSecret`.

**Cost and limits.** Between a rekey and the revocation, a write takes one or two more round trips. A revocation needs some seconds to reach every arc.
