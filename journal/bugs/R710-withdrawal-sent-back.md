# R710: one lying coordinator could keep a client from its keys

**Fixed.** A [withdrawal](../withdrawals.md) now insists, so the client ignores a coordinator that asks to go last, and turns to the other voters. No release had this bug.

**Showed.** In review. After a write of unknown outcome, the coordinator answered each withdrawal by asking to go last. The client sent it again at once, for ever, and its reads of that key were `unavailable`.

**Test.** `TestACoordinatorThatAlwaysAsksToGoLastHoldsUpNoWithdrawal`.
