# HO6: a peer that restarted after a handoff knew only peers that had left (also CR8)

**Found by** a tester of handoffs, as one `leave` that did not end. It was repeated in the simulator. A tester of the core then showed it on real peers, where three phones kept an arc out with every voter up.

**Showed.** A phone's three fellows handed their arc to newcomers and went, and the phone lost power. Ten minutes later it reached nobody, for good. It advised `recover`, or if it was leaving, never finished.

**Cause.** The table of peers was saved at most every 30 s. The leavers' notices used up that turn, so the newcomers' addresses were never on the disk.

**Fix.** The table is saved at once if it has a live peer that can be dialled and means to stay, and the saved table has none.

**Test.** `TestAPeerThatRestartsAfterAHandoffFindsItsNewFellows`. All 12 of its cases fail without the fix. That tester's script passes too.

**Failed.** A restart within seconds hides it, since the newcomers still get through the phone's router.

**Cost.** One more synced write in that case.
