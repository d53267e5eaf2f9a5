# R560: the lab's checker finds no order for some sound histories

**Fixed.** Now and then `ringlab` called a sound run `undecided`, if dozens of transfers went unanswered.

**Concerns** the lab.

It is a fault of the checker, and not of the database.

**Found by** the last sweep, at 818e573.

**Shows.** `strictly_serializable` is `undecided` in `audit-tiny` with seeds 63400 and 63565, and in `audit-ledger` with 61399. Fifty times the annealer's attempts found no order either, and a hundred times the full search's steps did not end in 90 s.

**Decided.** A reader that wrote none of the code gave each app's requests on its accounts to the z3 solver, which found an order for all three within 5 s.
Each order was then replayed on the checker's own model: it gives every answer, keeps to real time, and has every confirmed request. With one write dropped, each replay fails.

**Likely cause.** Each has 32 to 40 unanswered writes, and the annealer must guess which of them applied. In one, four together explain a single answer.

**Fix.** More attempts at the key that was wrong kept the guesses made for the keys before it. The whole search now starts afresh, up to 24 times. An order is still replayed on the model before it counts.

| Tried on the three histories | Starts that found an order |
|---|---|
| A fresh start, with 0.1, 0.4 and 1 million moves for a key | 6, 10 and 18 of 48. The last was chosen, at under a second a start |
| Weighing a stretch more the longer it stays wrong, in five settings | 5 of 60 |

A fallback on a solver was not built. It would state the model a second time, and need z3 wherever the lab runs.

**Limit.** The search is bounded, and the problem has no quick method, so `undecided` stays possible.

**Tests.** `TestAnOrderIsFoundForTheHardestKnownHistories` keeps the three histories, since their seeds now play differently. `TestAnOrderIsFoundForTheTransfersOfATinyRing`.
