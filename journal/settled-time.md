# When every clock was wrong

## The problem

A block's time never went back. After a few writes with every clock a year ahead, the arc's time stood still for a year. The report was that
expiring cards no longer worked. Reading further showed worse: nothing in the arc expired, and no deadline could suit both that arc and one that
had been idle, so they could share no transaction.

Time could not simply go back, because three acts rest on it: forgetting an id, saying "late" without storing that, and a horizon.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Judge cards by the clock, and leave the rest | mends the example only. It is done as well |
| Let the arc run on from the wrong time, at the right rate | arcs still disagree by a year |
| Pull the other arcs forward | they forget an hour of ids, and one captured arc could do it to the ring |
| Bound a leap by the voters' monotonic clocks | a restart loses those, and a ring that was off for ten years must start |
| **Keep a settled time for the three acts, and let a block's time go back to it** | chosen |

Safety then rests on the settled time alone, which only rises, so any block time at or after it is safe. It costs one write for each block.
I first stored it only during a leap. Empty blocks and endings move time without running, though, so the time before the leap would be lost.

A leap settles after a quarter of its length, and two hours at most. A day would heal more, but an idle arc leaps too, and remembered values must be
erased within 16 hours.

## What is left

- Clocks that stay wrong until the leap settles, an arc that splits during it (its upper half), and arcs that the first release left ahead keep that time.
- An attempt that was signed during the leap, never answered, and then resent, becomes valid a year later. A liar that kept it could apply it again.
