# FE3: a shared draft of slow scripts outlasted its deadline, and all of it failed

**Found by** a tester of the fixes of V26 and KN2, which caused it, on real processes.

**Shows.** 120 connections ran a script of 25 ms on one key. In 9 s, 19 applied and 480 got `UNAVAILABLE`.

**Cause.** A draft took up to 128 waiters whatever they cost, and had the oldest one's deadline.

**Fix.** It takes no further waiter once it is time to commit for the first. The rest get the next draft, if they have time left.

**Test.** `TestASharedDraftCommitsWhatItHadTimeFor`.

**Cost.** None. Those for which there is no time are still refused.
