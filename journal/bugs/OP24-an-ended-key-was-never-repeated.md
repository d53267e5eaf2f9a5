# OP24: an ended admission key never reached those who had a change of council first (also OP23)

**Found by** a tester of the operator's tools, on real processes.

**Showed.** A key was ended with `--keep-existing` while the threshold was raised behind a cut. An arc there went on obeying a card that was not kept, however often the stewards revoked again (OP24). A client that had the change was told `unavailable`, and never `denied` (OP23).

**Cause.** They refused the first checkpoint, which too few had signed for their council. Every later one left the key out, to save repeating its long list of kept cards.

**Fix.** A list is left out only once some checkpoint has had it together with every change of council.

**Test.** `TestAKeyThatWasEndedBesideARaisedThresholdIsEndedAgainByTheNextCheckpoint`.

**Cost.** The first checkpoint after a change of council repeats each such list, at 16 bytes a card.
