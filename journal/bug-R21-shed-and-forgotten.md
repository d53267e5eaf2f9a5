# R21: an arc can still go back to a peer that shed it

**Open.** Nothing is lost: the arc is copied once more than it need be.

**How it shows.** `audit-budgets` with six more minutes breaks `no_bouncing` on 2 seeds of 12. On one, the peer had been wiped since it shed the arc.
On the other, a cut unseated voters just as the peer's budget came back.

**Cause.** A peer knows only in memory which arcs it has had ([Q2](bug-Q2-budgets-bounce.md)), and any churn in an arc invites its nearest willing peers.

**Tried.** Having voters remember former members, which those that came later cannot. Storing the list would cover a restart, but not a wiped disk.

**Test.** `TestAnArcDoesNotGoBackToAPeerThatShedItAndRestarted`.
