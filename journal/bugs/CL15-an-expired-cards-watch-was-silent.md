# CL15: a group's watch fell silent when its device's card expired

**Found by** a tester of watches and changes, on real peers.

**Showed.** It gave neither news nor an error, for 7 minutes. A key's watch ended `denied`.

**Cause.** The card was checked only when the watch began. Voters then opened no session, which looked like an outage.

**Fix.** Each round of reads checks the card.

**Test.** `TestAGroupsWatchEndsWithItsDevicesCard` failed before.

**Cost.** None.
