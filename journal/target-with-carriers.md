# The target, with carriers, entries and bounded queues

## The questions, each written before its runs

1. With [wide arcs alone](target-with-wide-arcs.md), 2,560 peers left 1.5% of the storm's writes unanswered: a coordinator's uplink filled, and its arc stayed behind. Do carriers, bounded queues, entries and the new rules for locks answer 99.99% of them, and do failures end when the cut heals?
   One machine holds 320 real peers, whose 8 arcs share all the hot keys, and it has none of the pauses that other tenants cause. Each change was measured alone in the simulator. The smallest ring whose hot keys have arcs of their own is the last run's: 64 hosts of 8 cores.
