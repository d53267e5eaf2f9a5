# R121: keys that filled a quota to the brim did not always fit it again

This came with the fix of [T12](T12-quota-by-width.md). Nothing was lost, and no answer was wrong.

**How it showed.** Keys of 3,900 bytes were written to 128 simulated arcs until a quota of 4 MB was full. Three runs fitted 971, 970 and 971. So the import of an app that was at its limit could end `full`.
An import also stopped at a write whose loans outlasted its timeout.

**Cause.** Each loan has two records, which count against the quota, and lenders are picked at random.

**Fix.** Each arc has a margin of a sixteenth of its share and 512 bytes, which it does not count as room and only ever lends (`WithMargin`). So its own writes cannot fill it. Only an import asks for it, and only once a search has found nothing else.
An import tries a write up to 100 times while its loans are coming.

**Tests.** `TestAnAppThatWasFullIsImportedWhole` and `TestKeysThatFilledAQuotaWithLoansFitItAgain` fail without the margin. The second replaces a test which asked that every run fit the same number of keys.
It now writes the most that any run fitted, in the opposite order. `TestAnImportOutlastsSlowLoans` has the retries.

**Cost.** An import, or an app that poses as one, can pass its quota by that margin. Ordinary writes are then refused until it is under again.
