# BK4: a restore gave back accounts, credit and removed members (also ME12, BK5, KN1)

**Found by** testers of backups, of members and of old suspicions, on real peers.

| Id | Showed | Cause |
|---|---|---|
| BK4, ME12 | After `--replace`, a closed account and a lowered limit paid 1,000,000 | Only grants were limited to the present ones |
| BK5 | A plain import of an export from the middle of a removal let that pass pay | Only `--replace` looked at the roster |
| KN1 | A member who was removed during `--replace` could read and pay after it | The roster was read once |

**Fix.** In every mode, a grant is written only if the member's present entry bears it out, and in one transaction with that entry, whose version is checked. A removal from one group first notes itself in the entry.
An account is funded with the limit that the entry has at that moment, which is the lesser of the two. A closed account stays closed. If it has money in the file, that comes back with no credit and no right to use it, until the owner opens it.

**Tests.** `TestARestoreGivesBackNoAccountOrCredit`, `TestNoImportWritesAGrantThatTheRosterDoesNotBearOut`, `TestARestoreUndoesNothingThatIsTakenAwayWhileItRuns`.

**Cost.** Two reads for each member, and a write if it differs, where batches did. It was not measured. The history of a closed account that is at 0 in the file comes back only if the account is opened first.
