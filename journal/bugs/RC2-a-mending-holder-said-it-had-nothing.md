# RC2: a holder that was mending its copy said that it had none

**Found by** a tester of recovery, by reading. The simulator showed it.

**Showed.** Three voters of four went back to snapshots while the fourth was mending rot. They stopped waiting for it, and proved a value older than a saved write.

**Cause.** Any member whose replica was closed said that it had nothing to show.

**Fix.** It says so only if it has neither data nor a certificate of that cohort. Otherwise the rest wait until it can answer their probes.

**Test.** `TestAHolderThatIsMendingItsCopyDoesNotSayThatItHasNone`.

**Cost.** After a power cut of most voters, an arc also waits for such a member's copy, or for `checkpoint --accept-outage`.
