# R733: across the upgrade, a resend can get another true refusal

**Open.** A transaction across arcs that was told `invalid` before the upgrade from 0.1 or 0.2 can be told `check_failed` when it is resent afterwards. Both are true of it, and nothing is applied.

**Concerns** apps.

It is what [R521](R521-checks-first-across-arcs.md)'s fix leaves. The arc that fails the check must not have seen the first sending, and must not be in doubt: it was upgraded over 91 minutes before the resend, as in a slow upgrade, or it had never stored anything.

**Cause.** An arc doubts its refusals by its own upgrade, and what matters is the other arcs'.

| Fix | Price |
|---|---|
| Hear every arc before reporting any refusal of a write with the app's own id | It ends both cases, and deletes the note of the upgrade. But it costs a round for ever, and one silent arc then turns `check_failed` into `outcome_unknown` |
| An empty arc doubts too, once past its first epoch | It ends only the second case, and puts new rings in doubt |
| The client also doubts if it finds a recent closing in another arc's lineage | A second rule, which a checkpoint cuts off |

**Tests.** `TestAResendAgreesThoughOneArcWasUpgradedLongBefore` is marked.
