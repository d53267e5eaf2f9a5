# R252: an arc that is far larger than its neighbours got no new copy

**Fixed.** An arc that was far larger than its neighbours got no new copy where it was near or past its [room](../../docs/design/placement.md#one-arcs-room), so a lost holder was not replaced.

**Concerns** stewards.

**How it showed.** A tester of [R12's fix](R12-junk-fills-holders.md) found it, with no liar. A peer declined an arc from 60% of its budget beside one empty arc, and 45% beside three, though an arc
grows to 71% and 53% before it is `full`. So a lost voter was not replaced. A wiped voter never finished its copy of an arc that had 88% of each budget.

**Cause.** The slack that keeps such an arc from [bouncing](R251-outsize-arc-bounces.md) was demanded even for an empty seat. And a wiped voter kept room for its other arcs, which it had not had before.

**Fix.**

- When a voter is lost and every known peer has declined, the voters plead with the nearest, one for each seat (`placement/plea.go`). That peer takes the arc if it fits its room in the whole budget,
  75% or 56%, and all of its arcs fit in 90%. A captured arc could already take as much by naming it.
- No room is kept for an arc in which a peer finds that it has a place and no data, until 10 minutes after such copies end (`node/regain.go`). Only a lost disk puts an honest arc there.

**Tests.** `TestALostVoterOfALargeArcIsReplacedThoughEveryPeerDeclinedIt`, `TestAWipedVoterCopiesAnArcThatFitsItsBudget` and `TestAWipedVoterGoesOnWithALargeCopyAfterARestart`.
`TestACopyThatWaitsForRoomSaysSoAndEndsOnceItHasSome` now gives its voter a smaller budget, since its copy no longer waits otherwise.

The first form of the fix also pleaded for seats that a small ring had never filled, and three such voters made an arc `full`: `TestASmallCohortPleadsWithNobodyToGrow`.
A peer that yielded could also shrink its reach, and drop the copy, before it was seated: `TestAnArcFindsHoldersInTheRoomThatACapturedOneHasLeft` with a shift of 5000.
Voters remember a cohort's former size only until they restart. After that, one that has shrunk takes only peers with the usual slack.

**Cost.** A captured arc can fill a peer that has just lost its disk. A peer that yields to a plea may be left with no room for another arc. Such an arc gets no standbys, so each loss waits for a copy.
Pleas are a bit in an invitation's height, which the second release never sends and has no use for.

**Past every room.** An arc can be past its room at every other peer: after an upgrade, after capacities were lowered, or if they all hold more arcs than its holders do.
To a peer with no copy, that arc looks exactly like a captured one that is full of junk, so whatever takes the one takes the other.
Only the council can tell them apart. `ringcohort room ARC SIZE` puts a clause in a checkpoint, by which that arc's room is at least SIZE, as far as other arcs have left that free.
It names a size, so that a later capture of the arc gains a bounded amount, and the arc's halves share it. It merges as a quota does, so it can be lowered.
Tests: `TestALostVoterOfAnArcPastEveryPeersRoomIsReplaced`, `TestAVouchedArcTakesOnlyFreeRoomAndItsPartsShareIt`, `TestEverySignerIsShownARoomOnce`.

**What failed.** These were worked through, and not built.

| Idea | Why not |
|---|---|
| Lend the room, and delete the copy when other arcs need it | a super-majority could drop saved writes together |
| Yield to a plea up to 80% of the budget, whatever the room | junk beside three empty arcs then leaves its neighbour no room at all, which is R12 |
| Do so only in a peer's first minutes | in time that is every peer |
| Do so at one peer in four | a small ring may have none, or more than f in one arc |
