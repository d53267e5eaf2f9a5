# J24: a ring with far too little CPU answers almost nothing

**Open.** Many peers on a machine with far too little CPU can leave some apps unanswered for a minute or more, most of all on hot keys, after a cut or when all start at once.

**In full.** If many peers share a machine that has far less CPU than they need, their arcs can leave some apps with no answer at all for tens of seconds. Nothing saved is lost.

**Concerns** volunteers.

**Found by** the author of the work on [busy hosts](../busy-hosts.md), on real peers and in the simulator.

**Showed.** There, 32 to 45% of writes went unanswered with a third of the cores that the ring needed. It still shows: on one simulated core, 40 peers in 4 arcs break `serves` 29 times in a run of 20 s, from the preload on. On eight they keep every promise.

**Cause.** Peers took each other for dead, and handshakes starved their loops. [That is mended](../slow-is-not-dead.md), and a ring is whole 10 s after it has enough CPU. With a third of it, real peers still answer only 9 to 22% of reads, and fewer writes. One arc alone does not collapse: 19 voters on one core saved all of 500 writes a second, and about 560 a second when sent 1,000 or 2,500, with no change of coordinator.
Three fixes were tried for the shared case, and [none helped](../busy-hosts.md#what-failed).

**At size.** [40,000 peers](../target-at-full-size.md#run-8-too-short-a-warm-up) on full hosts failed so for minutes after a start under load, and for 40 s after a cut healed. [A hot arc](../breaking-points.md) failed for 10 to 18 s after its coordinator was starved. The test shows only the small case.

**Test.** `TestARingWithFarTooLittleCPUAnswersWhatItCan`, marked.
