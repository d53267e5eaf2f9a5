# FI5: a restore took a file that was just over a lowered quota

**Found by** a tester of the fix for BK11.

**Showed.** On one arc, `import --replace` deleted keys and then stopped with `full`.

**Cause.** If the app was over its quota already, the check allowed a 64th more. That relied on lenders' margins, and a lone arc has no lender.

**Fix.** It allows nothing over the quota.

**Test.** `TestAFileJustOverALoweredQuotaReplacesNothing` failed before.

**Cost.** A file that fits only by those margins must be imported without `--replace`.
