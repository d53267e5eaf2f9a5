# K21: `checkpoint --council` voided good cards unasked

**Showed.** An idle app and a peer that had not started, both in the departing steward's register, were revoked for good.

**Cause.** The checkpoint kept only the cards that the drafter and the peers happened to know.

**Fix.** The draft is refused unless she drafts it herself, `--keep` gives a register with her cards, or `--accept-lost-cards` is passed.

**Tests.** `TestAStewardsLeavingVoidsNoCardUnasked`.

**Cost and limits.** Scripts that drop a steward need one of the flags. Nothing can tell that a register is out of date.
