# R81: a stranger's card could go unchecked, and its frames were outside the budget

**Showed.** By reading K15's fix, and then in a test. If the checkpoint that names a card's issuer arrived during the handshake, the rest of the card was never checked. A borrowed card with a made-up device on it passed.
Four strangers could also each have a frame of the largest size read, beside all that the links held.

**Cause.** The second check ran only if the issuer was still unknown, and the frame's reader counted nothing.

**Fix.** Every handshake ends with a check of the whole card. A stranger's frame is counted with the links' bytes, and is refused if they leave no room.

**Tests.** `TestAStrangersWholeCardIsCheckedOnceItsIssuerIsKnown`, `TestAStrangersFrameTakesOnlyTheRoomThatLinksLeave`.

**Cost and limits.** A frame is not counted while it is being decoded. At most four are at once.
