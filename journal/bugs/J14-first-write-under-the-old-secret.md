# J14: after a removal, each client's first write went out under the old secret

**Found by** a review of members. It was stated as a limit.

**Showed.** Voters denied that write, but holders saw it. A removed member who was also a holder could open it.

**Cause.** A client went by the generation that it had last read, until it was denied.

**Fix.** A write that seals a name, a value or a note first reads its groups' generations.

**Test.** `TestNoWriteThatBeginsAfterARemovalIsSentUnderTheOldSecret`.

**Cost.** One more read for each group of such a write, in apps with members. In the simulator a member's put took 401 ms, against 241 ms. A payment with no note is unchanged.
An import of 9,000 untagged counters took 2.6 s before and after, in one run each on one busy machine.

**What failed.** The new timing showed another bug, in `TestAMemberGetsBackRoomThatAnotherBorrowedAndFreed`. A member that still wanted a few bytes of quota asked for loans too small to be allowed, until its timeout. It now asks for at least the least loan.
