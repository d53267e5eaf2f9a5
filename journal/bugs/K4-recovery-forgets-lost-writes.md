# K4: a recovery made peers forget that they had lost writes

**Showed.** Survivors backed up `data/` while their arc was out. After the recovery and a saved write it was restored. Each noticed, and yet
the arc served the older value.

**Cause.** They still had the tip, so they entered the new generation a second time, and `Log.Revive` always cleared `Blank`.

**Fix.** `Blank` is carried over, unless the peer has obeyed a cue to settle since it lost writes. The mark for that is deleted when a loss
is noticed. So is the peer's turn, which now begins at a random number: only a steward who heard from it after the loss can sign a cue that it obeys.

**What failed.** Always keeping `Blank` leaves no way to recover an arc whose voters all lost writes. Setting the mark on any request for a
statement, or counting turns from 0, lets one member clear it by replaying what the steward sent.

**Tests.** `TestRestoredDataIsNotTrustedAgainAfterARecovery` on real peers, and `TestOldCuesDoNotClearALossOfWrites`.

**Cost.** Survivors begin to catch up one ask later, 300 ms. A blank survivor that misses every cue to settle counts against the new cohort's f until it has caught up.
