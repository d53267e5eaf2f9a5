# L4: one power loss made a busy arc depose every successor

**Showed.** An arc with 75 writes a second lost its coordinator, and went through 15 terms in 40 s.

**Cause.** A successor filled its first block, took that block's time for round trips, and made the next eight times larger. Voters also ignored its pass to a voter with room, while they held entries of the dead coordinator's.

**Fix.** A term's first block is empty. The next hold 32 KiB, shrink to 16, and no more than half a block may be in flight beside a new one: three at once had held the certificates back for 1.3 s.
Only entries that were *passed* on now stop another pass, so one pass may follow a failover, and liars still cannot hand the role round.

**Test.** `TestABusyArcOutlivesItsCoordinator`.

**Cost.** Writes wait one more round trip after a change of term.
