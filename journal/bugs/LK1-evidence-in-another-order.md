# LK1: true evidence in another order stopped an arc's writes for good

**Fixed.** A tester of links found it. An app resolved failed transactions with two true failures each, in different orders, under two coordinators in turn. No block was committed again, through a restart of every peer.

**Cause.** `Fill` ran each entry with its own evidence, and voters ran the packed entry, whose pooled evidence has another order. The last failure heard was stored. So each coordinator kept records of its own, and a later block gave no outcome a super-majority. A voter repaired only when it saw another outcome certified.

**Fix.** There are three, and each of the first two is enough.

| | Rules |
|---|---|
| `Fill` runs an entry with its evidence as it will be packed | 6 and 7 |
| Of several failures, a failed check outweighs an unsuited op, and then the lesser text. No order matters | 7 |
| A coordinator whose block more than f voters sign differently scrubs its arc, and repairs if f + 1 others agree | 6 and 7 |

**Tests.** `TestTwoFailuresInEitherOrderLeaveCoordinatorAndVotersTheSame`, `TestCoordinatorsAndVotersAgreeOnRandomTraffic`, `TestNoOrderOrPackingOfEvidenceChangesABlock`, `TestVotersRepairWhenNoOutcomeGetsASuperMajority`.

**Cost.** A coordinator goes through up to 64 transactions' evidence for each, as voters already did. That was not measured.

A coordinator of version 0.4 can still be made to differ. On real processes, an arc that 0.4 had left with two of four voters differing served 22 s after their upgrade.
The repair needs f + 1 voters that still agree. With all four differing, `health` said `out`, and `recover --accept-loss` brought the arc back from one of them.
