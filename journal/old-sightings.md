# Old sightings, tried again

## Small rings

Each was seen once in earlier work, and was tried again in the simulator. None of these tries shows that the fault cannot happen.

| Id | What was seen | The new try |
|---|---|---|
| J33 | On real peers with downlinks of 20 Mbit/s, under 12 Mbit/s of writes, a standby fell hundreds of blocks behind, and a `leave` shrank the cohort | `TestAStandbyKeepsUpWithWritesThatItsLineCarries`: it was 6 blocks behind after 30 s, and took the leaver's seat. On five real peers with such downlinks, in four runs of 80 s that saved 10 to 12 Mbit/s, it was at worst 5, 9, 47 and 57 blocks behind. It caught up and took the seat each time. That machine was busy, and made only about 6 blocks a second |
| J27 | After two storms an arc waited up to 186 s for copies. Once, adds timed out for 24 s | `TestTrialVotersThatComeBackRestoreAnArc` serves after 16 s, and history 15 of `TestFaultsAroundASeatingLoseNoAdd` passes. A longer copy still means a longer wait, since replaced voters do not count: [J27](bugs/J27-an-arc-waits-for-a-copy.md) |
| J44 | An arc among phones that lost 13 of 26 holders was final after 63 s | It shows again on other seeds, and is open: [J44](bugs/J44-dead-voters-among-phones.md) |
| J49 | Two lying standbys kept a dead voter seated for 182 s | Fixed: [J49](bugs/J49-lying-standbys-keep-a-dead-voter.md) |
| J50 | Rare failures in sweeps: a third change, a bounce, settling after 74 s | New seeds show some of them again, and it is open: [J50](bugs/J50-rare-failures-in-sweeps.md) |

Seed 4,115 of that search reported a sound voter that lost its seat. There a liar came to count as not accepting connections, so a farther peer that does was seated. That was a gap in the game, and 71088ac9 mends it.

## Large runs on separate hosts

No test shows J42, J48 or the rest of J43. They are neither fixed nor refuted.

| Id | What was seen | The new try, on one machine |
|---|---|---|
| J41 | [On 2,560 real peers](separate-hosts.md), `serves` broke 610 times, and a key was out for 224 s | Pauses make a busy account fail in a small simulated ring, which is open: [J41](bugs/J41-pauses-fail-a-busy-account.md). The large run was not made again |
| J42 | `home-storm`, real seed 4701, left 2% of writes unanswered and 22 arcs late | The simulator, with that seed and 320 peers, answered every request and settled in 43.8 s. Standbys took every seat, so no copy was tried. 100 storms among 40 peers that pause, each taking a fifth of them and adding a tenth, kept every promise that was checked. One real host had lost 61% of its CPU, so [J38](bugs/J38-pauses-break-settles.md) and J41 may explain the late arcs and the writes. Nothing explains the four arcs that changed over twice |
| J43 | [The full-size refill](refill-at-full-size.md) broke `settles`, and the bound of two changes | [R1401](bugs/R1401-a-long-storm-settles-late.md) fixed the causes that were traced. `refill-short --load 0.02`, seed 4501, which showed the third change, now settles in 53.8 s with at most two. No run at full load has ended since. 100 random storms on one arc, of 7 to 13 voters each, left no dead voter after 60 s; the old one that left four was one in 300 |
| J48 | [Beside etcd](figures-of-the-release.md#beside-etcd), 229 of 192,381 puts failed at full load, while the host took CPU away. The error was not kept | The same load, with under one core for 13 servers: 11,068 puts failed, the first with `outcome_unknown` at its timeout, and no answer was wrong. That is what overload may do, but it need not be the same error. `ringlab versus` prints the first one |

## The scenarios of settling, on new seeds

These are of b906154d, by `ringlab sim scenarios/NAME.json --seed S`. Three seeds of each were planned, and the machine had too little CPU.

| Scenario | 990101 | 990102 | 990103 |
|---|---|---|---|
| `thrash` | no promise broke, and nothing bounced | the same | not run |
| `partition` | no promise broke. In the first cut, 6,108 of 6,390 servable requests were answered, and in the other two all | stopped, with no verdict | not run |
| `target --load 0.1` | stopped after 37 minutes, at 430 of its 600 s, with no verdict | not run | not run |
| `refill-short` | not run | not run | not run |
