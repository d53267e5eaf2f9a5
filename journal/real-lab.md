# Faults on real processes, without root

## Delay: the sender stamps, the receiver waits

A queue at the sender is the obvious place for delay, and was rejected on paper: a killed or frozen peer
would take back 40 ms of messages that a real network would still deliver, and those are the messages
that matter in a failover. So each write carries how long it should take, and lies in the kernel's
buffers while the reader sleeps. There is no goroutine for each connection. Hosts' clocks need not agree,
since the reader counts from the quickest write that it has seen.

For a lone 200-byte message, both ends used 151 µs bare, 158 µs with the stamp and 237 µs with a delay
(medians of 5 on a crowded machine; the delayed runs ranged from 144 to 241). The stamp is lost in the
noise. The second wake-up is not, and it counts against the peer.

Cuts are in the plan, so every process knows them beforehand, and the sender simply stamps a longer delay.
That is also what lets hosts run without talking. The hard part was silence: the kernel closes a dead
process's sockets at once, and a closed socket is the cheap case. After a kill, a write took 466 ms at an
80 ms round trip; after a freeze, 1,360 ms. So writes never report a broken pipe, and a reader hears of
the close only when the plan lets packets through again.

On one 32-peer scenario with every fault, real and simulated medians were 177 and 172 ms for reads, and
345 and 315 ms for writes.

## Power loss

Keeping unsynced writes in memory would have changed the store's I/O in every run, and made every kill a
power loss. Instead the wrapper counts each file's synced length, and when told, stops all writes, truncates
and exits. In the first run none of 34 power losses dropped a byte from a file: Pebble keeps unsynced
records in its own buffer, which any kill loses, and syncs soon after it writes. The truncation covers
only that short gap, so the simulator remains the sharper test of signing before a sync.

A host that loses its power would lose its clients' history too, and a value that no recorded write
explains looks like a broken promise. So a sampled write is synced to a diary before it is sent.

## Small results

A run of 160 peers over 3 minutes left 1,046 KB as gzipped gobs. Rounded, without the untroubled keys
outside the sample, and with each field as a column of its own, it is 150 KB: 80 for traffic, 36 for
samples, 20 for the preload, read-back and keys, and 15 for histograms. Dropping 15 in 16 of the reads,
failed checks and samples with no news leaves 81 KB. A history cannot become wrong by losing those.

At 40,000 peers no two of a host's peers share a cohort, so it names about 1,200. Each is now 6 bytes of its hash, with its voters
numbered by position, which is 8 kB in all. Costs are summed before thinning, so samples with no news can all go.

## Late refusals

On separate hosts 281 of 22,209 refusals came over 500 ms late. We suspected the load's lock and the diary's sync, but the sync was never
under that lock. The record showed something else: apps with separate locks ended their requests in the same millisecond, after gaps of up to
1.5 s in which their host's clients did nothing, while its peers' samples were up to 2.5 s late too. All of a host's clients are one
process, and it was starving among its peers.

| 150 peers on 2 cores, through a blackout | Late refusals |
|---|---|
| peers at the clients' priority | 4,582 of 19,097, and 6,780 of 14,072 |
| peers at nice 19 | 0 of 19,813 |

Neither the client nor the check changed. A write could also have waited for the diary's sync past its deadline, and no longer does.

## Loading

78 peers, 1 MB each, 4 arcs, one run of each. CPU time is a peer's, over the whole 100 s warm-up.

| Preload | CPU | Blocks in an arc |
|---|---|---|
| evenly, in the middle half of the warm-up; 100 kB values | 1.77 s | 424 |
| small keys an arc at a time | 1.76 s | 348 |
| and 255 kB values | 1.52 s | 185 |

So most of the cost is the 26 copies of each byte, which no order saves. An arc's turn lasted over 2 s here and is 9 ms among 2,048, where
more writes should share a block; we have not measured that. Writing the data straight to the founders' disks was rejected on paper: the
charter fixes every arc's start, so each host would have had to work through all 40 GB.

## A fault that needs 500 arcs

Reading every cache's bound against 2,048 arcs found one that mattered. A coordinator left out the lineages that it had sent in the last
minute, and a voter keeps 512 cohorts. With transfers across 1,024 simulated arcs, voters refused 32 blocks in 50 s for an unknown cohort.
From 256 arcs up, lineages now always go with the block, and none was refused. A larger directory would only have moved the limit.

## Wrong guesses

- Receipts were first checked offline before a request's end was stamped, and under the load's lock,
  so the lab's own work was in every measured wait. They are now checked aside.
- The first bound on descriptors gave every client 1,024, and refused a host of a 40,000-peer run
  (21,216 against a limit of 20,000). Most of its apps have about 25 keys.
- That host's 160 empty peers then took 7.2 GB, of which 40 MiB each was the store's ballast.
  The lab's file system now only notes its size.
- Each app was to be one client. At 40,000 peers the largest offers about 16,000 requests a second, and
  clients used about 1.1 ms of CPU for each request. Apps above 1,000 a second are now divided.

## A false alarm from thinning

A rehearsal on two hosts broke `linearizable` on three keys, each at the first compare-and-swap after a cut. In the two that we traced, an earlier write had timed out and then
taken effect at the healing, and the client had learned its version from a read. The result file kept one read in 64, and the checker does not let a write name a
version that nobody was shown. We had argued that a history stays linearizable without its reads, which is true of the store and not of that rule. Thinning now keeps such reads, and the checker is as it was.
