# R171: a seat that nobody could take was treated as vacant for ever

**How it showed.** `phones` at 100 peers broke `settles` in 31 of 40 arcs and lulls. Voters that accept connections sat beyond their own offers, and no other such peer offered their arcs.
Phones were sent copies of 1.25 GB meanwhile, eight at a time.

**Cause.** Three parts disagreed. The choice of a cohort kept such a voter, so that f + 1 voters accept connections. Each voter's queue took its seat for vacant, and went on inviting
phones that could not have it. The checker wanted a phone seated. A barred voter was kept in the same way, and so was one whose successor was slow, which then changed the voters late.

**Fix.**

- While no successor is known, voters take such a voter for a sound one, report nothing, and search now and then for a successor.
- Under rules 5, one that is reported gives way to any able peer, as a dead one does, unless 3 or fewer would then accept connections.
- `settles` tells a running voter beyond its offer in one of those f + 1 seats apart. It accepted that at first, and now fails it as [R264](R264-public-voter-not-relieved.md).

**Tests.** `placement/scarce_test.go`, and `TestAVoterKeptForAcceptingConnectionsIsToldApart`.

**Cost.** A cohort can have as few as 4 voters that accept connections until its next churn, where it kept an unwilling one until the successor was ready.

**Rejected.** Always seating the phone. With only 4 voters that accept connections for good, four liars could stop the arc.
