# ME14: a balance and its history seemed to differ by 1

**Found by** a developer, when an unrelated change moved a random draw in `TestAMemberLocksOnlyWhatItMayWrite`.

**Cause.** The test, as far as can be shown. It abandons payments of 1, which the ring finishes seconds later, and it read a balance and its history in two requests.
That run was not kept, and 360 other seeds did not repeat it. Reading in a loop while such a payment is finished gives the same difference at once.

**Fix.** The tests read all funds, limits and histories in one transaction. The same loop then finds no difference.

**Test.** `TestTheBooksBalanceWhileAbandonedPaymentsAreFinished`, which fails with separate reads.

On one seed in eight, this test and `TestAPayerBorrowsForAPayeeWhoseArcIsFull` also failed before they began, since two accounts that must lie apart had fallen in one arc. They now draw another world then.
