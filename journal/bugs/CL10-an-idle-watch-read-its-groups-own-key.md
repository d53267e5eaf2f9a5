# CL10: an idle watch of a group with only its own key downloaded it every 24 s

**Found by** a tester of watches, on real peers.

**Showed.** With a value of 100 kB, the watch took 465 MB a day. The manual promises under 10.

**Cause.** Such a group has no log, so each check was answered with a listing, values included.

**Fix.** A reader that has that key and no log first asks for one changed name, as [an idle watch](CL17-an-idle-groups-watch-passed-10-mb.md) does. That needs no change in voters, so it also works under rules 6.

**Test.** `TestAnIdleWatchOfAGroupWithOnlyItsOwnKeyDoesNotReadItAgain` failed before.

**Cost.** One more round trip for each change to such a group.
