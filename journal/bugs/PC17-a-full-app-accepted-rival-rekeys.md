# PC17: an app at its quota accepted two rival rekeys

**Fixed.** The tester who checked the promises found it, on real peers. Neither file could then read the other's writes.

**Cause.** With no room to record a rekey, `accept` only warned.

**Fix.** It refuses, and leaves the file as it was.

**Test.** `TestARekeyIsNotAcceptedWithNoRoomToRecordIt`.

**Cost.** A full app whose old key is revoked already needs the stewards to raise its quota.
