// Package placement decides who holds what. It has three parts:
//
//   - Decide (decide.go) is a pure function from a cohort and its voters' signed reports to the
//     next cohort. The reports are in the block that ends the epoch, so every voter checks it.
//   - The Planner drives that for each arc in which the peer votes. It questions other peers
//     (watch.go), works out what it can vouch for (view.go), waits (wait.go, window.go) and reports
//     (arc.go). It also answers other voters' questions (guest.go).
//   - The offer (offer.go, reach.go) is how much of the ring the peer will store.
//
// No right answer rests on any of this, but the bound on lying voters does. The invariants are:
//
//   - A voter reports only what it has established itself. Hints choose whom it asks, and no more.
//   - Absence never shrinks a cohort. Only a voter's signed retirement or a revocation does.
//   - A peer takes a vote only after it has signed that it holds a current copy.
//   - A peer starts a copy only when more than f voters have invited it.
//   - Sound voters change only within a minute of churn.
//   - An arc whose cohort has settled sends nothing.
package placement
