# FG1: two stewards can put each other out if a cut begins just as one publishes

**Open.** Where half of the council or less can sign, a cut that begins in the moment when one steward's removal is published lets the other remove her too. Each part of the ring then obeys its own steward, or none.

**Concerns** security.

**Found by** a tester of the fixes of [KN12](KN12-no-steward-left.md) and [FC4](FC4-late-removal.md), on real processes.

**Shows.** A cut began 5 s into a removal's census, after the first arc had been asked. Both removals were published.

**Fix.** In part: the first arc is asked again just before publishing (`TestARemovalThatIsPublishedLateNeedsTheFirstArcToo`). That leaves the time between its answer and its voters' getting the checkpoint.

**To try.** Have the first arc commit the removal, and refuse a rival. Or need a majority's signatures.

**Test.** `TestRemovalsThatMissEachOtherLeaveASteward`, marked.
