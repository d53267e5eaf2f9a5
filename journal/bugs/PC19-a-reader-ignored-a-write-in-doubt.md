# PC19: a read-only device ignored a write in doubt that its memory had noted

**Fixed.** The tester who checked the promises found it, on real peers. A gateway's add ended in doubt. A read-only device with the same memory read 0, and 100 seven seconds later.

**Cause.** A client skipped any note with a write that its card could not withdraw.

**Fix.** It now holds calls on that write's keys back until their arc is past the write's deadline, or another client has settled the write and erased the note.

**Tests.** `TestAClientAwaitsAWriteThatItCannotWithdraw` and `TestAClientAwaitsNoWriteThatItsSenderHasSettled`.

**Cost.** Such a device gets `unavailable` for those keys for up to a minute after the write, or 7 minutes if the arc has been idle or out since.
