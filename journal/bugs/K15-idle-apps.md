# K15: old app files were locked out once the peers had newer stewards' cards

**Showed.** An app that was idle through a change of steward and of every peer got `unavailable` for ever, with a good card and a live address.

**Cause.** The handshake refused a card whose issuer it did not know, before any checkpoint could be passed.

**Fix.** Whoever dials such a peer asks it for checkpoints, believes nothing else, and checks the card again. At most four such connections are open at once, each for the handshake's five seconds.

**Tests.** `TestAnIdleAppConnectsOnceEveryPeerHasANewStewardsCard`.

**Cost and limits.** The dialled peer must run this release.
