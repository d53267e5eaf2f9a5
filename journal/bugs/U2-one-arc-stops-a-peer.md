# U2: a captured arc could stop a peer and condemn its store

**How it showed.** A copied record that did not decode, or a block with a transaction of 512 keys, stopped all 22 holders of another arc. A real peer would have set its whole store aside.

**Cause.** `txn` took any bad record for the disk's fault, and relied on checks that fetched blocks skip.

**Fix.** Whatever reads an arc's records or runs its certified blocks defers `txn.Blame`, which turns a bad record or a runtime error into a `txn.Fault` of that arc. Each of a node's events recovers that, and closes the one holding. It keeps the data and the promises, and tries to replace the data from the voters. If none vouches within 30 s it opens the holding again, as a restart would.

**Test.** `TestACapturedArcsCopyCannotCondemnAStore`, `TestACapturedArcsBlockCannotStopAPeer`, `TestAVoterCopiesAnArcAgainWhoseRecordDoesNotDecode`, `TestVotersThatAllMeetAFaultKeepTheirDataAndTryAgain`.

**Cost.** A closure for each timer and sync. A bug in running blocks now stops an arc and logs an error, where it crashed the peer. The simulator still makes it a panic unless a test expects it.

**What failed.** Two designs were dropped unbuilt. A list of valid records and entries cannot be shown complete. Dropping the holding would erase every voter's promises if one bad request reached them all.
