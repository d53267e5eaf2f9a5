# R340: one lost voter brought back every peer that had shed the arc

**How it showed.** The author of [R341's fix](R341-nobody-recalled.md) found it, with three such peers. One voter died, and all three copied the arc again.

**Cause.** Voters invited as many of them as there were lost voters. One that had begun to copy no longer said that it had shed the arc, so the next was invited too.

**Fix.** Each voter notes its arc's losses, and strikes one off for each peer that comes back (`placement/recall.go`).

**Test.** `TestEachLostVoterRecallsOnePeerThatShedTheArc`.

**Cost.** None. A `leave` could still recall all of them, until [R471](R471-a-leave-recalls-all.md).
