# R262: getting half of a shed arc back made a peer forget the other half

**How it showed.** A peer shed an arc, which then split. A loss brought one half back. After a restart of all peers, which lost nothing, it was sent the other half too.

**Cause.** [R21](R21-shed-and-forgotten.md)'s fix deleted every record of a shed arc that overlapped one which the peer held again.

**Fix.** The record is halved down to the held arc, and the rest is kept. That costs one small record for each level between the two.

**Test.** `TestGettingBackHalfOfAShedArcBringsNoOtherHalf`.
