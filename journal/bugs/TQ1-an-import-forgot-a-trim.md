# TQ1: after an import, a statement did not say that its history had been trimmed

**Concerns** saved data.

**Found by** a tester of [statements](../statements.md). No release had this.

**Showed.** An account that was trimmed at a balance of 0, exported and restored gave a wrong opening balance for an earlier time, and no `trimmed`.

**Cause.** Only the history's tally knew of the trim, and no export has that.

**Fix.** A trim leaves one entry with no payer, and the latest date of those that it dropped. Exports carry it, and `History` hides it.

**Limit.** A history that version 0.5 or earlier trimmed at a balance of 0 left no trace. A statement from before that lacks those payments, and does not say `trimmed`.

**Test.** `TestOfficersAndSparesFromTheCommandLineSurviveRestores`.
