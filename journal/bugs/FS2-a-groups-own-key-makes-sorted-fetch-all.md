# FS2: one write of a group's own key makes `Sorted` fetch every changed value

**Open.** If a sorted page has only its group's own key, or that and over 127 others, one write of that key during the call makes it fetch all of the group's changed values. On a line slower than the writes it ends `unavailable`. A prefix such as `{club}` leaves that key out.

**Concerns** apps.

**Found by** a tester of the fixes, on real peers, 4 times of 4. The fix for [CL24](CL24-half-a-transaction-beside-a-groups-own-key.md) caused it, and no release had it.

**Showed.** At 2 Mbit/s, while large values beyond the page changed, pages of 1 and of 200 got 503. Before that fix they took 2 s.

**Cause.** `reread` no longer fetches the group's own key alone, and falls back on `catchUp`, as in [CL21](CL21-sorted-fetched-every-changed-value.md). A page that one transaction read with other keys is spared.

**Test.** `TestOneWriteOfAGroupsOwnKeyMakesSortedFetchNoOtherValues`, marked.

**Tried.** Without CL24's rule the test passes. The rule stays, since CL24 was a wrong answer.

**To try.** Fetch the own key alone only while the changes show that the group keeps its deletions, which a cursor in its log does. `Changes` does not tell that yet. CL24's 35 timings must still pass.
