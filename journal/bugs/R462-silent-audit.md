# R462: an audit that got no answer was taken for a full quota

**Found by** a tester of the fixes of room, by reading.

**Showed.** A borrower had lost its loans, and only the questions about its debts went unanswered. A write that fitted the quota was told `full`.

**Cause.** Every other silent step of a search makes it unsure, but `AskDebt` did not.

**Fix.** It does, so the write gets `unavailable`.

**Test.** `TestAnUnansweredAuditIsNotTakenForAFullQuota`.

**Cost.** An app that has used its quota gets `unavailable` if an audit is not answered within 2 s.

**Not a bug.** The same tester saw six writers on a nearly full app get only `unavailable`, on a machine with a load of 65 to 170. While writers take the last room from each other, a search can outlast its timeout, and `full` would be a guess.
In twelve simulated runs of six writers, on 2 to 16 arcs, from 0 to 23% of the refusals were `unavailable` and the rest `full`. `TestWritersThatShareTheLastRoomAreToldFullInTheEnd` checks that they end with `full`. The tester's run was not repeated.
