# F3: a backup did not fit its own quota

**How it showed.** 24 MB under a quota of 30 stopped at key 340 of 480. Once that was fixed, tens of thousands of small keys in an arc still stopped near the quota,
and `--replace` stopped for good at a key that needed the room which a later line would free.

**Cause.** Each write ended in a get, whose result holders remember for 91 minutes. They remember the write too, which is larger than a small key. Lines were written only in their order.

**Fix.** The version comes from the write's own result. A write that lacks only room to be remembered waits for it, and the command says so. After any other `full`, an overwriting import first replaces the keys that exist and fit, and then goes on.

**Test.** `TestABackupFitsTheQuotaThatItWasMadeUnder`, `TestSmallKeysThatFillAQuotaAreRestoredUnderIt` and `TestARestoreShrinksLaterKeysToMakeRoomForEarlierOnes`.

**Cost.** A restore of very many small keys near the quota takes several waits of 91 minutes, and one that cannot fit may find that out only after them. A write waits at most four hours.

**What failed.** Several keys in one transaction would not help, since each position has a memo of its own.
