# H3: voters with a recovery's checkpoint entered the old generation

**Showed.** Five voters of 7 lost power as `*` split, and `1*` was recovered without them. They came back, adopted the checkpoint,
finished the split, and confirmed a write in generation 0 of `1*`. It was thrown away.

**Cause.** The halt was an event. `haltReplaced` ran when a checkpoint arrived, looked only at the anchor at the holding's start, and did
not run after a handoff, a split or a start.

**Fix.** It is now a state. Every replica works out as it opens whether the peer's checkpoint has replaced its generation
(`lineage.Replaced`), so the way in no longer matters, nor does a power loss between saving the checkpoint and halting.
A halted holding also looks for its successor at each upkeep.

**Test.** `TestAVoterWithTheCheckpointDoesNotEnterTheOldGeneration`. It also checks that the other half gets its voters back.

**Cost.** None.
