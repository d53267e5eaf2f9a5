# R202: writes that waited in one arc stopped a peer's other arcs, and kept keys locked

**How it showed.** Four peers voted in four arcs. One arc certified nothing, and eight apps kept sending it large writes, or a hundred sent small ones.
The other three then refused writes and reads as `overloaded`. They refused resolutions too, so a saved transaction's keys stayed locked.

**Cause.** [R164](R164-waiting-requests.md) gave all arcs one room, and shared it only among senders. Enough senders fill it. It also asked only whether any room was left, so the last entry could take more than that.

**Fix.** An entry must fit. Beyond the room there are two reserves of a quarter each. The arcs divide the first equally. The second is for unsigned steps and for entries with evidence, which free keys.

**Test.** `TestWritesThatWaitInOneArcLeaveRoomInThePeersOthers`. Its third case fails without the second reserve.

**Cost.** Waiting requests can take half as much memory again: 90 MiB in place of 60 on a machine of 1 GB.
