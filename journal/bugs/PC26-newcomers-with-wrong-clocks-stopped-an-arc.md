# PC26: newcomers with wrong clocks were seated, and stopped a sound arc

**Open.** A newcomer whose clock is 30 s to 5 minutes slow can be given a seat.

**In full.** A newcomer whose clock is 30 s to 5 minutes slow warns, but can be seated, and then counts as an absent voter. Nothing is lost.

**Concerns** volunteers.

**Found by** the tester who checked the promises, on real peers.

**Showed.** Two peers that were an hour fast joined 4 sound voters. They were seated 17 s later, and no write was served again. Nobody warned.

**Cause.** "Ready" meant a current copy on disk. It did not mean a clock by which the peer would accept a block.

**Fix.** A newcomer [compares its clock with the voters'](../comparing-clocks.md) before it first says that it is ready. If that shows it to be wrong, it warns and declines the arc, as in [PC24](PC24-a-wrong-clock-was-a-hidden-absence.md).

**Test.** `TestNewcomersWithWrongClocksGetNoSeats` failed before, for four errors, in a busy arc and an idle one.

**Cost.** A newcomer is ready one round trip later, or 5 s later if too few voters answer, as when they run version 0.4. One with a wrong clock copies the arc once before it finds out.

**Left.** A newcomer of version 0.4, or one that too few voters answer, is seated as before. One that is still copying can take an absent voter's seat, and is relieved afterwards.

The fix first declined at 30 s slow too. That caused [FN3](FN3-sound-peers-decline-fast-voters.md), so it was undone, and the tests' cases of 2 minutes are marked.
