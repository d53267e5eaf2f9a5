# R23: a kept report gets a stranger a place past nearer ones

**Open.** Nothing is lost at once. An accomplice becomes a standby out of turn, and so can get a vote when a voter next dies.

**How it shows.** Liars seem absent to one honest voter. Its invitations start no copy, so it passes the nearer strangers over, and names the accomplice.
A lying coordinator keeps that report. The liars then seem absent to six more, who name the nearer strangers and the accomplice too.
The accomplice has q reports, and the nearer ones only f. The test uses six liars; by reasoning, fewer can do it with more kept reports.

**Cause.** [S1](bug-S1-split-invitations.md)'s fix makes the nearer stranger copy, but cannot add it to a report that is already signed, and a report lasts 3 minutes.
[S6](bug-S6-two-faced-candidates.md)'s fix widens the reach of this, from the seats that liars can feign to 14 strangers more. S6 was worse: peers with no vote stopped an arc.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| count "I invited it" towards the nearer stranger's f + 1 | liars could then seat an honest peer that has no copy |
| have voters refuse an ending that leaves out a peer which they hear to be ready | a block's validity would differ between voters, and a fitful stranger could block every ending |
| name no further stranger until older reports have lapsed | two-faced strangers would hold a seat up for 3 minutes |

What may work is a mark on each naming, "past a peer that never began" or "as well as one that is ready", so that the two kinds do not add up to q. It needs new rules, and a model.

**Test.** `TestAKeptReportGetsNoStrangerAPlacePastNearerOnes`.
