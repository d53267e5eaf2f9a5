# R560: the lab's checker finds no order for some sound histories

**Open.** Now and then `ringlab` calls a sound run `undecided`, if dozens of transfers went unanswered.

**Concerns** the lab.

It is a fault of the checker, and not of the database.

**Found by** the last sweep, at 818e573.

**Shows.** `strictly_serializable` is `undecided` in `audit-tiny` with seeds 63400 and 63565, and in `audit-ledger` with 61399. Fifty times the annealer's attempts found no order either, and a hundred times the full search's steps did not end in 90 s.

**Decided.** A reader that wrote none of the code gave each app's requests on its accounts to the z3 solver, which found an order for all three within 5 s.
Each order was then replayed on the checker's own model: it gives every answer, keeps to real time, and has every confirmed request. With one write dropped, each replay fails.

**Likely cause.** Each has 32 to 40 unanswered writes, and the annealer must guess which of them applied. In one, four together explain a single answer.

**Test.** `TestAnOrderIsFoundForTheTransfersOfATinyRing`, which is marked. No fix was tried.
