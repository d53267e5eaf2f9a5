# CR9: a leaver that restarted after its handoff never finished

**Found by** a tester of the core, on real peers. [KN14](KN14-leaving-with-a-seat.md)'s fix caused it, and no release had it.

**Showed.** `leave` went on "waiting for the ring", with no warning, while the arc served without the peer.

**Cause.** Only a change of holdings began the search for unknown seats, and such a peer starts with none.

**Fix.** A peer that starts as a leaver reviews its holdings once.

**Test.** `TestALeaverThatRestartsAfterItsHandoffFinishesUnasked`.

**Cost.** None.
