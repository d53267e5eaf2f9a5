# R733: across the upgrade, a resend could get another true refusal

**Fixed.** A transaction across arcs was told `invalid` before the upgrade from 0.1 or 0.2, and `check_failed` when it was resent afterwards. Both were true of it, and nothing was applied.

It is what [R521](R521-checks-first-across-arcs.md)'s fix left. The arc that failed the check had not seen the first sending, and was not in doubt: it was upgraded over 91 minutes before the resend, or it had never stored anything.

**Cause.** An arc doubts its refusals by its own upgrade, and what matters is the other arcs'.

**Fix.** The client also doubts a refusal unless each other arc's lineage has a cohort under the live rules that founded the ring, or began over 91 minutes ago (`commit/inherited.go`). It has those lineages already.
The arc's own word stays, since it goes by settled time, and so holds if clocks leap.

| Option | Verdict |
|---|---|
| Hear every arc before reporting any refusal of a write with the app's own id | It costs a round for ever, and one silent arc then turns `check_failed` into `outcome_unknown` |
| An empty arc doubts too, once past its first epoch | It ends only the second case, and puts new rings in doubt |
| Doubt if a lineage shows a recent closing | The upgrade's last step is a checkpoint, which cuts that off |
| Each cohort carries the time of its arc's upgrade | Exact, but it changes what voters sign in every handoff, for one upgrade's sake |
| **Doubt unless a lineage shows that there was none** | Chosen |

**Cost.** A checkpoint looks like an upgrade until the cohort that it names is 91 minutes old. Until then, a refused write across arcs with the app's own id takes one more round, and is `outcome_unknown` if that arc is silent.

**Tests.** `TestAResendAgreesThoughOneArcWasUpgradedLongBefore`, `TestAResendAgreesThoughOneArcHadStoredNothing`, `TestAnArcThatWasUpgradedLongAgoLeavesAFailedCheckCertainOnceItAnswers` and `TestWhichLineagesInheritNothing`.
