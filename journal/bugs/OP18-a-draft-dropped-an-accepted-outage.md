# OP18: a new draft replaced an unfinished `checkpoint --accept-outage`

**Found by** a tester of the operator's tools, on real processes.

**Showed.** Ada drafted `checkpoint --accept-outage`, and then a revocation in the same file. Bo signed it, every command exited 0, and the voters went on waiting.

**Cause.** A new draft took over only revocations, quotas and the council. It is [ST7](ST7-draft-overwrites-recovery.md) again, and held of `--reanchor` too.

**Fix.** Such a draft is replaced only by another of its kind. Including it would have renewed its 12 hours unasked.

**Test.** `TestANewDraftDoesNotReplaceAnUnfinishedAcceptanceOfAnOutage`.
