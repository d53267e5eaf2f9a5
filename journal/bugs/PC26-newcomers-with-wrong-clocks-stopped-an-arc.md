# PC26: newcomers with wrong clocks were seated, and stopped a sound arc

**Open.** Peers whose clocks are far out are seated though they cannot vote. More than f of them stop an arc until their clocks are put right.

**Concerns** volunteers.

**Found by** the tester who checked the promises, on real peers.

**Test.** `TestNewcomersWithWrongClocksGetNoSeats`.
