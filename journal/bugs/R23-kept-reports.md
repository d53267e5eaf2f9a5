# R23: a kept report got a stranger a place past nearer ones

**How it showed.** Liars seemed absent to one honest voter. Its invitations started no copy, so it passed the nearer strangers over, and named the accomplice.
A lying coordinator kept that report. The liars then seemed absent to six more, who named the nearer strangers and the accomplice too.
The accomplice had q reports, and the nearer ones only f. It became a standby out of turn, and so could get a vote when a voter next died.

**Cause.** A report said nothing of the strangers that it passed. [S1](S1-split-invitations.md)'s fix makes the nearer stranger copy, but cannot add it to a report that is already signed.
[S6](S6-two-faced-candidates.md)'s fix widened the reach of this, from the seats that liars can feign to 14 strangers more.

**Fix.** Under rules 5, a report that names a stranger also lists each nearer one that its voter has invited and not found ready. Any q reports have f + 1 honest ones,
and each of those names or awaits every nearer willing peer, whenever it was signed. A stranger with f + 1 such lines:

- keeps its rank among the 7 places, so a stranger stands by only if it is among the 26 nearest willing peers;
- stands by itself, if any report calls it ready and [no member gives way for it](R261-standbys-with-no-copy.md). That earns it no vote, which still needs f + 1 reports that it is ready.

The line has no marks, so the record is unchanged, and older peers pass over it.

**Tests.** `TestAKeptReportGetsNoStrangerAPlacePastNearerOnes`, `TestNoSplitOfTheReportsGetsAStrangerAPlacePastNearerOnes`, `TestOneReportGetsAnAwaitedStrangerNoVote`, and the second part of `models/seats.pml`.

**Cost.** One lying voter can make a standby of an invited peer that is still copying. Strangers that never finish keep their ranks too: those that are ready behind them
follow the arc with no place, and are asked every 8 s, but can take a dead voter's seat at once.

**Left.** While every nearer stranger is still copying, an accomplice among those 26 gets its place first. No rule can tell its word from a quick copy.

**Rejected.**

| Idea | Why not |
|---|---|
| count "I invited it" towards the nearer stranger's vote | liars could then seat an honest peer that has no copy |
| do not count a report that names a nearer stranger which is left out | one stranger that is ready for only a few voters would block every ending, which is S6 |
| have voters refuse an ending that leaves out a peer which they hear to be ready | a block's validity would differ between voters |
| name no further stranger until older reports have lapsed | two-faced strangers would hold a seat up for 3 minutes |
