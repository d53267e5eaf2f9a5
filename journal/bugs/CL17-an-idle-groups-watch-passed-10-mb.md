# CL17: with 19 voters, an idle watch of a group cost 19 MB a day

**Found by** a tester of watches and changes, on real peers.

**Showed.** The manual promises under 10. A key's watch took 8.

**Cause.** A group's renewal looked like real use, so it was sent with parity, kept addresses fresh, and asked for the arc's last block.

**Fix.** With no hint, the watch asks for one changed name. Both ends know that for a check, as they do a key's.

**Test.** `TestAnIdleWatchOfAGroupCostsUnder10MBADay`: 30.4 MB a day before and 6.9 after, in the simulator.

**Cost.** One more round trip for a change that no voter hinted.
