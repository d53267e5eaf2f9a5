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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Each peer is a process, by default with `GOMAXPROCS=1`, that runs the production peer. Only its network, file system and wall clock are
wrapped. Apps use the Go client, inside `ringlab`'s own process. Runs can share a machine: each reserves its ports between 16384
and 32767. If `ringlab` is killed, the kernel kills its peers, and their disks are left behind.

| In the scenario | What really happens |
|---|---|
| the network | the sender runs the simulator's model of packets, queues and TCP in real time, and the receiver holds the bytes until they are due. The warm-up has no loss, nor limits if it preloads over 100 kB a peer |
| `nat` | the peer does not listen. Its datagrams cross the model's router, and others see them come from a made-up address. With `mapping` its port is open from the start |
| `partition`, `isolate` | nothing crosses, a close included; bytes arrive at TCP's next resend after the cut heals |
| declared data | copies carry it as zeros. It takes no real room, so a host's small disk lowers no peer's budget |
| `power_loss`, churn | each of the store's files is cut back to its last sync, or to a random point after it; others hear only silence |
| `lie` | the simulator's lying behaviours change what the peer sends and hears |
| `sync`, `disk_rate`, `disk_stall` | a real sync, stretched to at least that long |
| `full_disk` | writes fail with ENOSPC, except into room that a file already has or that a removal gives back |
| `old` disk | a copy of `data/` that was taken while the peer was frozen |
| `damaged` disk | one bit is flipped in each table and log file |

A peer that stops with a plain error because of a full or damaged disk is started again, once there is room. Any other exit fails the run.

Not modelled: a TCP sender's slowing for a full downlink, devices' clocks, torn sectors, and changes to directories that a power loss would undo. A client
always has up to 1,024 connections whatever `max_links` says. A store's ballast takes no room: the file only notes its size.

### Loading and reading back

Every counter, list and value of up to 16 KiB is read back. Larger values load more slowly, perhaps on into the traffic. If no stream writes them, only 100 kB for each peer or 2% are read back, whichever is more.

Lab keys follow from the seed and are no secret, so name the hosts by private addresses. Use those that they send from, since datagrams from any other are not answered.
`--hosts 127.0.0.2,127.0.0.3` rehearses on one machine. Clients go to the least busy host, largest first.
A host that had a problem exits 1, and leaves its peers' homes and logs under `--data`.

Every 10 s a host prints the requests that ended since its last line, with the p99 of those answered, and the whole machine's CPU:

    at=50s peers=8/8 requests=157 answered=100.00% read_p99=225ms write_p99=420ms cpu=83% stolen=0% client_cores=0.06 free_memory=105.4GB free_disk=20.2GB

It writes its result when its read-back ends, at most 25 s after the last key was due, and again when it has lingered. SIGTERM or Ctrl-C
makes it write what it has, which `merge` reports as a failed run.

### Faults from outside

After a crash or a power loss, run the same command again. The host brings its peers to where the plan has them by then, and goes
on with its load. Requests that fell due while it was down are not offered. Its record survives: a write that belongs in the history
is synced to `--data` before it is sent, and one whose outcome was lost counts as unknown.

| Flag of `merge` | Meaning |
|---|---|
| `--outside partition:175-249@3m+1m` | these hosts were cut off from the rest, from 3 minutes after the warm-up, for one. Give a span in which the cut was surely in force |

Cut off the last hosts, not the first: an app with clients on both sides cannot be judged. `merge` first says which hosts left no
file. That fails the run, and makes sound histories look broken.

### What a result file keeps

It counts every request by the second, with its wait rounded up by at most 2%. It keeps every write to the keys that `record.max_ops` samples, counters' first and last balances, and every change of cohort.
To fit, it drops other samples and error messages, and up to 63 in 64 reads and failed checks. If that is not enough, `host` says so.
Where the time went has up to a third of the file. To fit that, fewer requests are traced, and errors are counted by up to 10 s.

### What a run needs

A host of 160 peers listens on 160 ports, and may need 11,200 descriptors. It signs a ring's past only for its own arcs: as one of 256 hosts of `target-280s` with 40,000 peers, it prepares in 274 s of CPU, which was 74 s on four cores of a 2.8 GHz Xeon. [Version 0.1's runs](figures-of-earlier-releases.md#real-processes) give each peer's memory, disk and CPU.

CPU time includes the lab's wrappers and samples, which cost more over TCP. So compare runs that are shaped alike.

| Scenario | Takes | What happens |
|---|---|---|
| `timeline` | 6m55s | 1 MB for each peer, then the peak through a storm and a 30% cut. Cut some hosts' power at 225 s, and start them again by 240 s |
| `hosts/cut` | 3m10s | the cut and its healing alone, with little data |
| `hosts/wobble` | 6m55s | the timeline, while a quarter of the budgets swing |
| `hosts/full-storm` | 14m20s | the storm on 100 peers with 100 MB each and uplinks of 10 and 50 Mbit/s. A peer stores 2.6 GB on average |
| `hosts/to-2000` | 5m | 8 founders grow to 2,000 peers. Window `grown` has the lookups |
| `hosts/mixed` | 3m10s | pauses, clock steps, empty and old disks and cuts. Cut hosts' power from 70 to 90 s |

| Flag | Default | Meaning |
|---|---|---|
| `--data DIR` | the temporary directory | where the peers' disks go; they are removed at the end |
| `--client-rate` | 1000 | an app that offers more requests a second gets several clients, since one client uses one core |
| `--load X` | 1 | multiplies every stream's rate. `sim` takes it too |
| `--max-ops N` | | raises `record.max_ops`, so that more keys are checked. On many hosts, each such write first waits for a sync of the lab's own |
| `--standbys N`, `--arc-peers N`, `--narrow` | the scenario's | replace its `ring`; have 7 and 16 where it names none. `sim` and `sweep` take them too |
| `--lookups` | 1 | new clients a second, on each host, that look up a random position |
| `--fit-threads` | | lets a peer that takes over 40% of a core use them all, as it does outside the lab |
| `--profile WINDOW` | | writes CPU profiles of that window to `--out`, for `go tool pprof`: of the clients, a coordinator, another voter and a peer with no vote. Hosts may differ in it |

| Flag of `host` | Default | Meaning |
|---|---|---|
| `--hosts`, `--index` | required | peer *i* runs on host *i* modulo their number |
| `--start` | required | when the warm-up begins, in Unix seconds or RFC 3339. Each host first derives every identity and the charter from the seed, and makes its own peers' homes |
| `--base-port` | 8000 | peers listen from here up, below 16384, only at the address that `--hosts` gives for their host |
| `--real-network` | | leaves delay and loss to the real network; cuts, routers and links' speeds still apply, with waits of under 2 ms rounded up or down by lot |
| `--linger` | 25s | how long peers stay up after the read-back, for slower hosts |
| `--nice` | 19 | how far the peers' priority is below the clients'. Give 0 on a machine that other work shares |
| `--result-size` | 240KB | what `host-N.result` is thinned down to |
