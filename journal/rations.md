# A light app beside a greedy one

**Rations are gone:** [one window](overload-feedback.md) now bounds every block's delay.

**The problem.** Under overload a second app, offering 50 requests a second, lost 6 to 15% of them, although it has its own lane and
a turn in every block. The coordinators' logs showed why. With the cores saturated, a block of a few hundred transfers took 300 to
700 ms, and a transfer that asks one arc last waits for five blocks. Fairness in the queue does not help when the wait is in the blocks.

Block sizes were already paced, but only to keep a coordinator from being deposed, and by a patience that itself grows under load.

**The cure.** While two apps use an arc and its blocks are slow, each app gets a ration of each block. An app that is alone is never
rationed. The least ration is 48 KiB, since voters must see 32 KiB of an app in a block before they stop timing its other entries.

`versus/overload.sh` at one rate, two runs of each side in turn, on a machine that other work had loaded to two or three times its cores:

| Greedy app offers | | The light app: unanswered of about 500, and p50 in ms | Greedy app, answered a second |
|---|---|---|---|
| 2,400 transfers | no ration | 9 and 46; 2,320 and 3,030 | 1,068 and 1,151 |
| | **ration** | 0 and 0; 1,350 and 1,250 | 1,340 and 1,398 |
| 18,000 puts | no ration | 6 and 3; 138 and 1,080 | 3,410 and 6,961 |
| | **ration** | 0 and 0; 361 and 87 | 7,277 and 4,113 |

In three of the four runs of puts the greedy app's refusals came late, on both sides.

**What is left.** The light app is still slowed, from 160 ms to between 1.2 and 1.8 s for a transfer. The ration is learnt from a slow
block, so a flood's first blocks are large, and it must shrink at once. A form that shrank by half at most for each block still cost the
light app 23% of its requests when the greedy one offered 7,200 transfers a second. Shrinking in proportion to the delay cost it none, in one
run on a less loaded machine.
