# ST9: another `--month-starts` wiped the month's count

**Fixed.** A tester of stewards' tools changed the first day from 10 to 9, on the 9th. The count of that very day's traffic began again.

**Cause.** Any start that was half a month later passed for a new month.

**Fix.** `month-clock.json` says when it last counted. The count is renewed only by a month that began after that.

**Test.** `TestAnotherFirstDayDoesNotWipeTheMonth`.

**Cost.** Such a change carries the whole count into the new month.
