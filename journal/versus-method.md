# Measuring fairly beside etcd and CometBFT

The speed goals are ratios, and the cheapest way to meet a ratio is to run the rival badly. So each choice that could move a rival's figure is
searched for or settled in its favour. The figures here come from trials of 1 to 5 s on a 32-core machine whose load average was 20 to 110 from other work.
They explain the method, and are not results.

## One setup for everyone would have been unfair

The first plan was to tune only the requests in flight, and only our own `GOMAXPROCS`. Trials of etcd with 13 members showed two more settings that matter as much:

| Setting | Work | Figures |
|---|---|---|
| `GOMAXPROCS` 12 / 4 / 2 | put, 4,096 in flight | 20,317 / 29,720 / 32,209 a second, at 0.55 / 0.38 / 0.33 CPU ms each |
| Clients on the leader / on all members | put, 1,024 in flight, `GOMAXPROCS` 2 | 10,769 / 18,037 a second |
| The same | get | 17,661 / 77,073 a second |

Thirteen processes that each think they have 12 cores waste CPU, whoever wrote them. Tuning that for Ringcohort alone would have been worth about
half as much again on the ratio. So the search covers all three settings for every system, and the slow trickle of writes runs with one thread everywhere.

We expected CometBFT to be faster without mempool gossip. It was slower with 1,024 in flight (1,732 against 3,075 a second) and close with 4,096
(3,464 against 3,964), so that is searched too. Its throughput tuning polls every 5 ms. With that and two threads, a write at 10 a second cost 617 CPU ms; with the default
poll and one thread it cost 210, so the trickle uses those.

That lesson had to be learned twice. The first published table ran etcd's puts with 4 threads, on the strength of one short search. A later search gave 22,213 a second with 4 and 25,227 with 2,
and then a run with 2 gave 31,780. The list of requests in flight had a gap too: CometBFT made 4,884 and 5,081 a second with 4,096, and 7,089 with 8,192.
Both rivals' lists now have 8,192. So the ratios for transfers, and to CometBFT, stayed where they were although Ringcohort became faster.

## Transfers that lose a race

With Zipf 0.99, 63% of etcd's swaps failed at 1,024 in flight. Retrying the same pair until it commits would be the same work that Ringcohort does, but
one transfer in seven touches the hottest account, and etcd would be held to that account's serial rate. We drop the loser and draw again, which flatters etcd,
and count only commits. A check of the total alone would pass a system that ignored transfers, so every balance is compared with its acknowledged ones.

## What went wrong

- **Fixed 2 s trials.** With 16,384 puts in flight, latency passed 2 s, and three trials read 6,263, 171 and 583 a second, as far as we could tell by where the
  batches fell. A span now lasts until the requests in flight have turned over twice.
- **Loading in transactions of 100 keys.** We guessed that this would be quickest. Each spans all four arcs, and opening 100,000 accounts took 31 s, against 10 s
  with single writes. Loading now uses single writes.
- **2,048 loaders on any machine.** With 26 peers on one core, 2,000 keys took 31 s, and 14 s with 128 loaders. The number now follows the cores.

Profiles come from the product's own command, with one file laid over it by `go build -overlay`. A wrapper in `versus/` would have been built with the
rivals' versions of shared libraries, and a profiling port in the product would be one more thing to secure.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

All three sync their logs before they acknowledge a write. The peers are the `ringcohort` command with its default settings, but for `--memory 256MiB`.
etcd has its defaults too, but for an 8 GiB quota and logging of errors only.

CometBFT is tuned, in `versus/cmd/cometbft`: a 1 ms commit timeout that may be skipped, a 1 ms flush throttle, a 5 ms gossip sleep,
200 MB/s rates, 32 KiB packets, a mempool of 20,000, keys in memory, and no indexer, recheck or stored results. It makes empty blocks only when
mempool gossip is off. For `trickle` it keeps the default gossip sleep, which costs less when idle. Peer exchange is off.
A put is done once it is in a block that the first validator has applied.

### Works

| Work | Request | Check |
|---|---|---|
| `put` | Write a value. The store begins empty | Afterwards, every acknowledged key holds a whole value made for that key |
| `transfer` | Move an amount between two of 100,000 open accounts. About three in four cross arcs | Afterwards, every balance matches its committed transfers, and the total is unchanged |
| `get` | Read one of 100,000 loaded keys, linearizably | Every value is compared |
| `trickle` | `put` at 10 a second, for the CPU that each costs, idle included | as `put` |

A wrong answer or a stopped server ends the comparison, and leaves the servers' logs in `--out`. CometBFT runs `put` and `trickle` only.

Ringcohort's transfer is one `Transfer`, whose guarded adds need no read. etcd has no add, so it reads both accounts in one serializable request, then
compares and swaps both. Only commits count. A transfer that loses the race is dropped for a fresh pair, which favours etcd: its commits drift
to the cooler accounts, while Ringcohort commits the hot ones too.

### Method

1. **Cores.** The servers share 12 cores, or two thirds of a machine with fewer than 18. The load generator has the rest. All traffic is on loopback.
2. **Search.** For each system and work, 2 s trials raise the number of requests in flight until the list ends or the median latency passes 1 s,
   in each mode. Then the other values of `GOMAXPROCS` are tried with the best of those. The fastest setup is kept.
   `trickle` has no search: every system runs it with `GOMAXPROCS=1`, in its first mode.
3. **Rounds.** Each of 3 rounds runs every work on every system in turn. A run has fresh servers and empty disks, 3 s of warm-up (9 s for `trickle`), and 10 s measured.
   A warm-up, trial or run at full load goes on until twice the number in flight have ended, if that takes longer.
4. **Figures.** A result is its median run, and every run is listed. Each worker waits for its answer before it asks again, so latencies are those of a
   saturated system and mostly queueing. CPU is user and system time, from the kernel's clock for each process.

| System | In flight | `GOMAXPROCS` | Modes |
|---|---|---|---|
| Ringcohort | 256, 1,024, 2,048, 4,096, 8,192, 16,384 | 2, 1, 4 | |
| etcd | 64, 256, 1,024, 2,048, 4,096, 8,192, 16,384 | 4, 2, 1, all the servers' cores | clients on the leader, or on all members |
| CometBFT | 1,024, 4,096, 8,192, 16,384 | 2, 1, 4, all | mempool gossip on, or off |

### Output

`versus.md` is the table that the command prints. `versus.json` has `method` (cores, versions and timings) and `SYSTEM.WORK`:

| Field | Meaning |
|---|---|
| `per_s`, `p50_ms`, `p99_ms` | Acknowledged requests a second, and their latency |
| `cpu_ms`, `client_cpu_ms` | CPU for each of them: all the servers', and the load generator's, which includes our clients' checks |
| `server_cores`, `busiest_server_cores`, `generator_cores` | Cores kept busy. A generator near its share of cores was the limit |
| `done`, `conflicts`, `failures`, `first_failure` | Counts in the measured span |
| `setup` | `in_flight`, `gomaxprocs` and `mode` |
| `runs`, `search` | The same fields for every round, and for every trial of the search |

The last lines printed are for scripts, and have the form `SYSTEM WORK NUMBER per_s`, or `cpu_ms` for `trickle`.

| Name | Processes | Bears | Clients |
|---|---|---|---|
| `ringcohort` | 13 peers, each a voter in all 4 arcs | 4 liars | 16 Go clients with their own signing keys. TLS, blinded names, sealed values, every proof checked. Equal gets share a query |
| `etcd` | 13 members of etcd 3.7 | 6 crashes | 39 connections of its Go client. No TLS or authentication |
| `cometbft` | 13 validators of CometBFT 0.38, with the example kvstore | 4 liars | JSON-RPC to all validators. Puts are unsigned, and no proof is checked |
| `ringcohort-19+7` | 26 peers, with 19 voters and 7 standbys in each of 4 arcs | 6 liars | as `ringcohort` |

`--profile` writes `SYSTEM-WORK-ROUND-{busiest,median,generator}-{cpu,allocs}.pprof`, for the measured span of two peers and the load generator.
