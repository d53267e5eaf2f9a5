# R770: on a share with no locks, a partial export replaced the last whole one

**Fixed.** An export that could take no lock had an ending of its own, which did not keep `FILE.whole`. Both now end in the same call.

**Test.** `TestAPartialExportKeepsTheWholeOneOnAShareWithNoLocks`.
