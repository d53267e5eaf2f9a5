# CK7: a peer's own connection kept it from opening a port

**Found by** a run of CI, once. Version 0.4 has the same code.

**Showed.** In `TestHomesBehindRealRouters` a home peer logged `listen tcp :37716: bind: address already in use`, and had no mapping two minutes later. Others could reach it only through relays.

**Cause.** A peer with no `--listen` lets the kernel pick its port for UDP, and later listens for TCP at the same number. The kernel picks the ports of outgoing connections from the same range.
Linux refuses to listen at a connection's port, unless that connection allows it too. That the port's holder was the peer's own connection is inferred: nothing else ran in that home.

**Fix.** Connections are dialled with `SO_REUSEADDR` on Linux.

**Test.** `TestAPeerCanListenAtThePortOfItsOwnConnection` failed before, with the same error.

**Cost.** One system call for each dial.

**Not covered.** Another program can still hold the port, and so can [the peer's control listener](FU1-a-listener-holds-the-port-to-open.md). The peer then says so in `status`, serves through relays, and tries again. Other systems were not tried.
