# FU1: a peer's own control listener can hold the port that it must open

**Open.** About one first start in 28,000 behind a router says `address already in use`. Restart the peer.

**In full.** About once in 28,000 first starts behind a router, a peer's control listener gets the number of its port for UDP. `status` then says `address already in use`, and others reach the peer only through relays. A restart cures it.

**Concerns** volunteers.

**Found by** a tester of the fix for [CK7](CK7-a-peers-connection-took-its-port.md), on real peers, 3 times of 3 with the kernel's range of ports narrowed. The odds are by arithmetic. Version 0.4 has it too.

**Cause.** The kernel picks both numbers from one range. `ListenBesideSocket` then wants the first for TCP on every interface, and neither socket ever moves.

**To try.** Take another control port if it equals that number, or map another port for TCP, which would cover other programs' listeners too. Neither was tried.

**Test.** `TestAPeerCanListenThoughItsControlListenerHasItsSocketsPort`, marked.
