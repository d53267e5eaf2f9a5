# K6: a recovery that was never published unseated the one that served

**Showed.** One steward's `recover` was cut off after signing, and another recovered the arc. The first one's next command handed her checkpoint to the ring, and new clients got `unavailable` for good.

**Cause.** `Refresh` pushed before it read, and of two anchors with one generation and epoch the later checkpoint wins.

**Fix.** A checkpoint is marked as unpublished until a cohort confirms it. If it is a recovery, the steward first reads the ring with the chain that she had before it, and drops it if it would displace a rival of its generation. She admits nobody meanwhile, since a card would carry it. For a true race there is `checkpoint --reanchor` (K1), from the losing checkpoint.

**Tests.** `TestAnUnpublishedRecoveryDoesNotUnseatTheOneThatServes`, `TestTheRecoveryThatServesIsAnchoredAgainAfterItsRivalWon`.

**Cost and limits.** After an unconfirmed recovery, `admit` needs the network. If the rival has the higher epoch, re-anchoring works only once the serving cohort has reached that epoch.
