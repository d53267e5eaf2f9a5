# The target, with carriers, entries and bounded queues

## The questions, each written before its runs

1. With [wide arcs alone](target-with-wide-arcs.md), 2,560 peers left 1.5% of the storm's writes unanswered: a coordinator's uplink filled, and its arc stayed behind. Do carriers, bounded queues, entries and the new rules for locks answer 99.99% of them, and do failures end when the cut heals?
   One machine holds 320 real peers, whose 8 arcs share all the hot keys, and it has none of the pauses that other tenants cause. Each change was measured alone in the simulator. The smallest ring whose hot keys have arcs of their own is the last run's: 64 hosts of 8 cores.
2. 40,000 peers on 256 hosts are 156 to a host, and version 0.5 collapsed at that density with no fault. Does a ring that is packed so now come up, and ride out the storm and the cut? What share of the load fits?
   One machine has neither the tunnels' cost nor other tenants. A peer's load does not depend on the ring's size, apart from the hot keys, so 16 hosts will do: 2,496 peers, with the hot streams at a sixteenth, which is their weight among 40,000.
3. Those two runs failed where a coordinator's one thread was full, and after the cut. They lacked hash locks, the mended window of blocks and the quieter healing. Does the same ring pass with those, on a new seed, and with threads as a peer has them outside the lab?
