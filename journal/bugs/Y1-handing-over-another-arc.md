# Y1: a captured arc could hand over any other

**How it showed.** Seven of one arc's 19 voters made up a lineage that gave them a second arc. Clients took their answers for it, and its holders deleted it.

**Cause.** A path was believed wherever a trusted certificate named the next cohort. Only honest voters looked at that cohort's arc.

**Fix.** Every step that names an heir must keep the generation, raise the epoch by one, name its parent, and be of the same arc or a half (`Cohort.checkHeir`). A skip already kept the arc. A checkpoint also retires any cohort of an arc that it has split, whatever its epoch, and `Outranks` no longer overflows. [one-arcs-reach.md](../one-arcs-reach.md) lists the whole kind.

**Test.** `TestACohortHandsOverOnlyItsOwnArcAndGeneration`, `TestACapturedArcCannotAnswerForAnother`, `TestACapturedArcCannotMakeAnothersHoldersDeleteIt`.

**Cost.** None: both earlier releases made every heir that way. Holdings that are on a disk already are not checked again.

**What failed.** Test rings had made heirs with no `Previous`, and now set it. A skip may still raise the epoch by any amount, which harms only that arc.
