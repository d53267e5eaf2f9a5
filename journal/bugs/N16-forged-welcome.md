# N16: one forged Welcome spoilt a handshake

**Showed.** After a Welcome whose key was zeros, the true one no longer opened.

**Cause.** flynn/noise does not undo a failed key agreement.

**Fix.** Such a key is refused first. A Reset stays unsealed, since its sender has no keys; a forged one costs a handshake, and any replies that were on their way.

**Tests.** `TestAForgedWelcomeDoesNotSpoilTheTrueOne`.

**Cost.** One more key agreement for each session dialled.
