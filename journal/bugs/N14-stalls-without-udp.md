# N14: peers that need TCP stalled, and were dialled again late

**Showed.** With UDP one way only, messages stalled 2 s in every 7. A restarted peer without UDP was not reached for 6.6 s.

**Cause.** Each Hello displaced a silent session whose messages were taking TCP, and a session dialled only once.

**Fix.** A Hello displaces no session that has a connection. One that UDP has never reached dials again each second, within the shared rate. A failed lookup of a name keeps the old address and is tried again after a second; that part has no test.

**Tests.** `TestAPeerWhoseDatagramsOnlyLeaveIsReachedWithoutStalls`, `TestAPeerWithoutUDPIsDialledAgainAsSoonAsItIsBack`.

**Cost.** More dials to a dead peer.
