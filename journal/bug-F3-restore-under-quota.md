# F3: a backup did not fit its own quota

**How it showed.** 24 MB under a quota of 30 stopped at key 340 of 480.

**Cause.** Each write ended in a get, whose result holders remember for 91 minutes.

**Fix.** The version comes from the write's own result.

**Test.** `TestABackupFitsTheQuotaThatItWasMadeUnder`.

**Cost.** None. Each write is still remembered, so a restore of very many small keys near the quota can stop with `full`. Running it again 91 minutes later carries on.

**What failed.** Several keys in one transaction would not help, since each position has a memo of its own.
