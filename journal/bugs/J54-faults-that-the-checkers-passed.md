# J54: faults that the checkers passed (also J55, J56 and J57)

**Fixed.** The lab passed a key that never expired, a silent watch, a false `full`, a stall of one key and one answer in five. It skipped a ledger's busiest accounts.

**Found by** [a review of the checkers](../review-of-checkers-quotas-and-parity.md) and [one of changed tests](../review-of-changed-tests.md).

**Cause.** An expiry was a delete that might never happen. A watch's last wait was not recorded. `serves` took `full` for an answer, and any answer in an arc ended a stall.

| Fault | Now seen by | Test |
|---|---|---|
| A key that never expires | `keys_expire` | planted; `TestKeysExpire` |
| A silent watch | `watches_keep_up`, which `audit-watches` exercises | planted; `TestWatchesKeepUp` |
| A false `full` | `full_is_true`, in the lab and in ringstress | planted; `TestFullIsTrue`; a doctored record |
| A wrong balance on a busy key | `linearizable` ([R1640](R1640-hot-accounts-are-undecided.md)) | planted; `TestABusyAccountIsDecidedEitherWay` |
| A stall of one key, or one answer in five | `serves` | `TestServesSeesPartialStalls` |
| A receipt with too few signatures, which the product's own verifier accepts | `valid_receipts`, which counts them itself | planted |
| A liar that is barred before it lies | `no_false_blame` | `TestOnlyLiarsAreBarredAndTheyAreOwedNoSeat` |
| Errors that cancel, a small double transfer beside one of unknown outcome, and an overwritten loss that a read or a version shows | `linearizable`, as before, though no test had shown it | `TestFaultsThatASumOrAReadBackHides` |

**Still missed,** as [the checks](../../docs/lab/checks.md) say: stalls under 20 s, keys outside a large run's sample, a collection with no whole read-back, and a loss that is overwritten unread under a higher version, which changes no answer.
A receipt's lineage is judged only by the product's verifier. ringstress misses a small double transfer beside adds of unknown outcome that came over Redis, or before a leap of time.
