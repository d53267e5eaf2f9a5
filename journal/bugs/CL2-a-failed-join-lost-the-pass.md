# CL2: a `join` that said `unavailable` had used the invitation up

**Found by** a tester of clients.

**Showed.** Answers stopped just after the write had left. `join` exited 75, and its retry said that the invitation had been used.

**Cause.** It gave its last resend's error. The only request id that could still get the member's file died with the call.

**Fix.** A resend is [never told `unavailable`](CL1-a-retry-lost-its-id.md). `WithJoinID` keeps the id, on disk and in memory, from before it is sent until its outcome is known. The command keeps it until the file is saved.
An id made from the link would need no keeping, but would let a thief join unnoticed.

**Test.** `TestAJoinOfUnknownOutcomeCanBeCalledAgain`.

**Cost.** One synced file for each join, which was not measured. After an hour the arc has forgotten the id, and the owner must reset the member.
