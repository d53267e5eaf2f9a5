# CPU for each peer

40,000 peers on 2,000 cores leaves 50 ms a second for each, with its share of clients and tunnels. We were spending 60.

We built a model of the top step at 1/128 scale: 312 peers on four hosts of 4 cores, at the peak's load with real delay and loss, and
profiled whole hosts. Figures are the peers' own CPU in ms a second, over a whole run with its quiet start. Hosts differ by a fifth from run to run.

## Arc width

A busy arc makes about 12 blocks and 27 read rounds a second however many requests share them, and every voter pays for each. So the
cost follows the number of arcs, and hardly the load. One run each:

| `arc_peers` | Peers for each arc | CPU | Write p50 / p99, ms |
|---|---|---|---|
| 16 | 9.75 | 29.0, with the hosts saturated | 580 / 2,773 |
| 32 | 19.5 | 20.4 | 347 / 751 |
| 64 | 39 | 14.5 | 340 / 751 |

In the simulator the three give the same waits, so narrow arcs buy no speed. They buy small arcs: with 4 TB, 1 GB at 16 and 2 GB at 32,
which a 2 GB phone cannot hold. At 64 an arc of that ring would pass the size at which it splits anyway, and a third of the peers hold
nothing. The default stays 16, since a real peer has a core to itself and 30 ms is 3% of it. The large runs set it in their charters.

## The runtime's monitor thread

The hosts made 1,300 context switches a second for each peer, for about 80 messages. The largest source was Go's monitor thread. Any ordinary
system call wakes it, and it then polls every 20 µs until the process is idle. Sockets never block, so on Linux they now use raw calls.

| Alternated runs | CPU | Switches | Write p99, ms |
|---|---|---|---|
| Ordinary calls | 26.7, 24.7, 25.9 | 1,270 to 1,380 | 1,562, 812, 1,231 |
| Raw calls | 22.9, 20.9, 21.9 | 820 to 950 | 829, 721, 736 |

Doing it for TCP alone gave about a quarter of that. A benchmark in one process showed no gain at all, and nearly made us drop it: its own
timers woke the monitor, we think, and nothing competed for the core.

## Smaller things

A voter's read ballot now waits for the sync of the block that it came with, and leaves in the same packet. Spacing read rounds by half a
round trip, not a third, saved 3% and cost reads 4 ms, so we left it. We did not build asking only 16 voters: by our arithmetic it saves 1 ms
and makes one read in 200 wait for a resend.
