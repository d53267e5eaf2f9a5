# FH2: another writer makes a shared draft of slow scripts refuse most of them

**Fixed.** If dozens of Redis connections ran a slow script on one key, and another gateway wrote that key twice a second, most got `UNAVAILABLE`.

**Found by** a tester of [FE3](FE3-shared-draft-outlasts-its-time.md)'s fix, on real processes.

**Cause.** The draft ran for over a second, so it always conflicted.

**Fix.** A draft takes no further waiter once it has run for 100 ms. Halving it after a conflict would come too late, since the first uses up the timeout.

**Cost.** Slow scripts on one key pay a read and a commit for each 100 ms of their work.

**Test.** `TestASharedDraftGetsOnBesideAnotherWriter`.
