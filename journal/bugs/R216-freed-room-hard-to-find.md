# R216: a second list could not find all the room that a first had freed

This was left by the fix of [T12](T12-quota-by-width.md), whose test had its bar lowered from three quarters to two thirds for it.

**How it showed.** On 4,096 arcs and with 16 MB, one list took 78% of the quota. After its delete, another took 70%.

**Cause.** Only the group that had made a loan named its borrower, and an arc has about four lenders, so most asks missed. A call's timeout could also end its second search early, as `full`.

**Fix.** Any ask now lists the arc's loans ([R211](R211-device-hides-room.md)), and such a timeout is `unavailable` ([R213](R213-full-with-room-to-spare.md)). The bar is back at three quarters.

That alone left too many of the last writes timing out, so a search now has 64 errands under way, and not 32.

**Test.** `TestOneListCanUseMostOfAQuotaAndThenAnother`. Over four seeds the first list took 78 to 80%, and the second 79 to 81%.

**Cost.** The last of the room is slow to gather. Of the second list's 130 or so writes, 4 to 10 were `unavailable` first. The test allows ten, and its own seed needed all of them until [R333](R333-last-room-slow-to-find.md).
