# HO1: a swinging budget copied an arc again at every swing

**Found by** a tester of handoffs, on five real peers.

**Showed.** One peer's capacity went to 1.4, 1.05 and 2.6 times an arc's size, about every two minutes. Each time it shed the arc, and copied all of it again.

**Cause.** An arc that passes its own room is shed alone, and the reach stays. So the reach's dwell did not apply, and the voters called the peer back to keep their floor.

**Fix.** The peer declines that arc until it has had room for it throughout a dwell of 5 minutes, which doubles at each reversal and is stored. An arc that pleads for a lost voter's seat is still taken.

**Test.** `TestASwingingBudgetDoesNotBringBackAnArcThatWasShedAlone`.

**Cost.** An arc that has no other taker goes without that standby for the dwell.
