# R21: an arc could still go back to a peer that shed it

**How it showed.** `audit-budgets` with six more minutes broke `no_bouncing` on 2 seeds of 12. On one, a cut unseated voters just as the peer's budget came back.
On the other, the peer had been wiped since it shed the arc. A restart did the same.

**Cause.** A peer knew only in memory which arcs it had had ([Q2](Q2-budgets-bounce.md)), and any churn in an arc invited its nearest willing peers.

**Fix.** `placement/shed.go`. A peer stores the arcs that it gave up by withdrawing its offer, and says so when it is asked. Voters invite it only for a voter that has retired
or outstayed its grace, one for each, or to keep the floor, or for a seat with no other taker. It keeps its turn meanwhile, so no farther stranger gains by it.
A voter's first question may already be an invitation, so the peer counts only one that follows its answer.

**The wiped peer** was the checker's fault. It would have needed the copy whether or not it had shed the arc, and cannot know that it did. `no_bouncing` now takes it for a newcomer.
So does `settles`, which had excused leaving it out. Exactly one of the two checks applies to it, as before.

**Why `settles` still excuses a peer that shed the arc.** That peer has deleted its copy, and must offer again once it has room. Standing by then takes a copy, which is the bounce that
`no_bouncing` forbids and the brief names. No product can meet both checks without the excuse.

**Tests.** `TestAnArcDoesNotGoBackToAPeerThatShedItAndRestarted`, `TestAnArcDoesNotGoBackToAPeerThatShedItForChurnThatLosesNoHolder` and `TestAPeerThatShedAnArcAndLostItsDiskIsANewcomer`.

**Cost.** Such a peer is invited 30 s into a voter's absence, and not 15. Voters of the second release invite it as they always did.

**What failed.** Having voters remember former members, which those that came later cannot. Asking every candidate before inviting it: a peer then never got the f + 1 sizes that correct its offer.
