# R82: `sign --reanchor` moved the anchor of an arc that was serving

**Showed.** A draft re-anchored a serving arc at an old cohort that its holders had skipped. The last steward signed it, and the arc was out of reach. With retired keys it could have named any cohort.

**Cause.** Only the drafter looked whether the arc was silent. The last signer's checks, and the limit of ten days, covered ordinary proofs alone.

**Fix.** The last signer must reach the ring, and refuses if any arc that the draft re-anchors serves from its present anchor. The ten days hold for these drafts too.

**Test.** `TestTheLastSignerDoesNotAnchorAgainAnArcThatServes`.

**Also fixed.** An arc that was down both when the draft was made and when it was signed could be given to whoever had a retired cohort's keys, with no word of loss.
Every re-anchoring now needs `--accept-loss` from each signer, and lists the voters that it names, so that she can ask their owners (`TestAnArcThatIsOutOfReachIsAnchoredAgain`).
No check can do more: the command exists to trust those keys, and a silent cohort looks like none.

**Cost.** The last signature waits out two timeouts for an arc that is out of reach.
