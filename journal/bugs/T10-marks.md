# T10: `AbsentSince` missed a key that was made and deleted

**How it showed.** A write that was guarded by a mark committed, though the key had existed since.

**Cause.** A read past an intent took its mark from a scratch state, whose count of deletions was ahead. Rules 3 count no deletions at all.

**Fix.** A get that wants a mark waits for the block. A client spoils any mark that an arc on rules 3 gave it, so that the check fails, before or after the arc is upgraded.

**Tests.** `txn/absences_test.go`, `TestAMarkFromRules3NeverHolds`.

**Cost.** On rules 3, a check of a mark always fails. Clients of the last release still get the wrong answer there.

**What failed, or is left.** Failing the check in the arc would change what stored blocks of rules 3 compute, and would miss a mark that is checked after the upgrade.
