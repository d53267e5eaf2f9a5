# R121: keys that filled a quota to the brim may not fit it again (open)

This came with the fix of [T12](bug-T12-quota-by-width.md), and is far the lesser. Nothing is lost, and no answer is wrong.

**How it shows.** Keys of 3,900 bytes were written to 128 simulated arcs until a quota of 4 MB was full. Three runs fitted 971, 970 and 971. So the import of an app that was at its limit can end `full`, and then needs a larger quota.

**Cause.** Each loan has two records, which count against the quota, and lenders are picked at random. An app that never borrowed is not affected.

**Argued, not built.** Ordinary writes could leave lenders a margin that only an import takes. But each arc's own writes could still fill that margin.

**Test.** `TestKeysThatFilledAQuotaWithLoansFitItAgain`, marked as open.
