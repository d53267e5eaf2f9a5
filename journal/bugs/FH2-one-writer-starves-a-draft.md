# FH2: another writer makes a shared draft of slow scripts refuse most of them

**Open.** If dozens of Redis connections run a slow script on one key, and another gateway writes that key twice a second, most get `UNAVAILABLE`. Nothing is lost.

**Concerns** apps.

**Found by** a tester of [FE3](FE3-shared-draft-outlasts-its-time.md)'s fix, on real processes.

**Cause.** The draft runs for over a second, so it always conflicts, and is tried again whole.

**To try.** Halve its waiters after each conflict.

**Test.** `TestASharedDraftGetsOnBesideAnotherWriter`, marked.
