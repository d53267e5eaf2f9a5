# PC8: a wrong clock made `join` call a fresh invitation used

**Found by** the tester who checks every promise, on real peers.

**Showed.** An invitation of 30 minutes was "used, expired or withdrawn" at once, if the joiner's clock was an hour fast, or the owner's an hour slow.

**Cause.** The guest's card was dated by the owner's clock, and judged by the joiner's.

**Fix.** The card has no date. Its only grant already lapses by the arc's time.

**Test.** `TestAnInvitationLastsByTheRingsTime`.

**Cost.** A spent link can still learn what any removed pass can: an arc's free quota.
