# CL24: a sorted page showed half of a transaction, if its group had only its own key

**Found by** a tester of the clients, on real peers with timed writes, 8 times of 8. The fix for [CL21](CL21-sorted-fetched-every-changed-value.md) caused it, and no release had it.

**Showed.** `order1` was alone in its group. During one call of `Sorted` it was deleted, written again with `{order1}line/1`, and deleted with that. The page had the second `order1` and no line.

**Cause.** A group that has only its own key keeps no deletions. Once the changes had reported that key deleted, `reread` fetched it alone. The next changes were then an empty listing, which passed for proof that nothing else had changed.

**Fix.** `reread` never fetches the own key alone in a group that had no other. The page then comes from the group's changed values, as it did before.

**Test.** `TestASortedPageShowsNoHalfOfATransactionInAGroupThatHadOnlyItsOwnKey` tries 35 timings of the three writes, and failed before. The tester's case is now right 8 times of 8.

**Cost.** None known.

**What failed.** The first fix did so in every group ([FS2](FS2-a-groups-own-key-makes-sorted-fetch-all.md)).
