# CL18: pages of keys that were expiring needed the coordinator

**Found by** a tester of watches and expiry, on real peers.

**Showed.** A gateway that was cut off from the coordinator alone could put and get. But 33 of 33 pages of a group that lost ten keys a second were `unavailable`.

**Cause.** A page waits until a block deletes its overdue keys. Only the coordinator asked for that block. Another voter dropped the read, and by the next sending more keys were due.

**Fix.** That voter sends the coordinator the chore, and keeps the read with the clock of its arrival.

**Test.** `TestAClientThatCannotReachTheCoordinatorListsKeysThatAreExpiring` failed before.

**Cost.** While such a read waits, that voter answers others every 250 ms, and not every 50.
