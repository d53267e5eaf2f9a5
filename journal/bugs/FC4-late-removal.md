# FC4: two stewards could still put each other out, by a late `publish`

**Found by** a tester of [KN12](KN12-no-steward-left.md)'s fix, on real processes.

**Shows.** One signed the other's removal, and a cut began before she published it. He put her out on the first arc's side. Each arc then obeyed its own steward.

**Cause.** The first arc was asked only at signing.

**Fix.** A later command asks it again before it hands the removal on, and otherwise drops it.

**Test.** `TestARemovalThatIsPublishedLateNeedsTheFirstArcToo`.

**Cost.** Until it is published, she admits nobody offline.
