# R261: one liar could swap every standby for a peer with no copy

**How it showed.** Eight nearer peers joined, and the farthest had its copy first. One voter reported the other seven ready. They took all seven standbys' places, ten minutes before their copies would end.
A dead voter's seat would then have waited for a copy.

**Cause.** [R23](R23-kept-reports.md)'s fix lets an awaited stranger stand by on one report, and ranked it with the members.

**Fix.** Such a stranger takes only a free place, or one that a farther stranger would have had. So nobody gets past it, and it displaces no more members than the ready strangers would.

**Test.** `TestOneLiarCannotSwapTheStandbysForPeersWithNoCopy`. R23's tests pass unchanged.

**Cost.** Rules 5 choose standbys differently. A liar can still give a ready stranger's place to a nearer one that is copying.
