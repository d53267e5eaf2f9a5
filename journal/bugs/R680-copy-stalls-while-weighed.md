# R680: a fast copy stalled, and advised deleting keys

**Fixed.** A wiped peer with 1 GB of capacity took 26 to 35 s to copy 500 MB, against 4 s with 100 GB. Meanwhile `status` said to raise the
capacity or delete keys, though everything fitted.

**Cause.** The meter of an arc's room answered yes or no, and said no while it was still reading the arc to weigh it. Now it has a third answer.

| Who took "not known yet" for "no" | Now |
|---|---|
| `status`, for a copy or for fetched blocks | advises only on `room.Full` |
| A copy dropped the pieces that arrived, shunned their senders, and could count a stall | verifies them, and keeps them until they fit. Its window bounds them |
| A holder that was catching up counted a missed fetch. After 36 it would say that too few voters have the writes | counts none |
| The meter refused on an account that still had another arc's deleted keys, until the next upkeep | reviews every account before it says `Full` |

Keeping the pieces alone was tried first. It ended the stall, but not the advice.

**Tests.** `TestAFastCopyThatFitsNeitherStallsNorAdvisesDeleting`, `TestABlockThatWaitsForAWeighingIsNeitherLostNorOutOfRoom` and `TestAnArcIsFullOnlyOnceNoAccountIsInDoubt`.
