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
