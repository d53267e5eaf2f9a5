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

**Still missed,** as [the checks](../../docs/lab/checks.md) say: stalls under 20 s, keys outside a large run's sample, a collection with no whole read-back, a loss that is overwritten unread, and errors that cancel.
A liar that is barred before it lies passes too, and `valid_receipts` still uses the product's verifier.
