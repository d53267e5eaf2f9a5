# FS2: one write of a group's own key made a sorted page fetch every changed value

**Found by** a tester of the fix for [CL24](CL24-half-a-transaction-beside-a-groups-own-key.md), which caused it, on real peers. No release had it.

**Showed.** At 2 Mbit/s, while large values beyond the page kept changing, one write of the own key ended `Sorted` with `unavailable`, at limits of 1 and 200. It had taken 2 s.

**Cause.** That fix gave up rereading the own key in every group. Only one that has had no other key lacks a log, and a cursor that loses its log is told `reset`.

**Fix.** It does so only if the group had no other key when the call began.

**Test.** `TestOneWriteOfAGroupsOwnKeyMakesSortedFetchNoOtherValues` and `TestASortedPageWhoseOwnKeyChangesOnceFetchesNoOtherValues` failed before. The tester's cases of both bugs pass.

**Cost.** None known.
