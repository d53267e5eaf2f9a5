# L5: a few busy keys stalled for good

**How it showed.** 26 transactions a second on 12 keys fell to under half after a pause, and stayed there.

**Cause.** A vote that met an older intent waited 250 ms, while its attempt held in another arc the lock that the older one waited for.

**Fix.** Such a vote is refused at once, unless its transaction lies in one arc.

**Tests.** `simring/shared_keys_test.go`.

**Cost.** More attempts when transactions across arcs conflict.

With [T7](T7-backdated-reads.md)'s claim on a key, that is the likely reason why contended trials carried a quarter more packets than at d6ef6ac. Most of it was a bug, [R122](R122-reads-and-transfers-refuse-each-other.md). In the simulator, 14 peers took 15 transfers and 15 reads of two keys a second, all on four counters,
beside as many plain requests, while one peer after another restarted. One seed, 120 s:

| Build | Packets | Votes in proposals | Mean wait of a transfer, and of a read | Timed out, of about 3,660 |
|---|---|---|---|---|
| Just before both fixes | 269,278 | 36,818 | 209 and 155 ms | 0 |
| With both | 373,768 | 80,902 | 511 and 845 ms | 86 |
| Without this one | 270,537 | 37,300 | 215 and 186 ms | 0 |
| Without T7's, and the same with R122 fixed | 290,636 | 42,574 | 242 and 187 ms | 0 |

With 40 counters and no faults, packets rose by 1 to 2%, and in an idle ring not at all.

## On busy cores

On other contended loads the fix adds 12% to the bytes that peers send, so ringstress's contended transactions time out sooner for lack of CPU. Each cell is one run on the seed that had failed.
Fractions are the transactions on lists that were answered in the quiet; a quarter are wanted.

| Trial | d6ef6ac, 3 cores | 0e599bb, 3 cores | 54c3343, 3 cores | 54c3343, sharing 12 cores that were about 70% busy |
|---|---|---|---|---|
| `powercuts` | 66 of 66 | 34 of 65 | **failed:** 9 of 56 | 49 of 49 |
| `growth` | | 18 of 54 | **failed:** 13 of 54 | 50 of 51, using 4.9 cores |
| `bursts` | **failed:** almost no writes for two minutes | passed | **failed:** 11 of 45 after the burst, and one client then saved 7 of 10 writes | passed |
| `fronts` | | passed | passed | |
| `backup` | | | passed | |

Near saturation one run says little, so the builds were also compared in the simulator: 19 peers, 8 arcs of 7 voters, a 30 ms round trip, and 7 requests a second that span 12 accounts or 12 values, beside 19 on single keys.

| kB a second that each peer sent | d6ef6ac | 0acb554's parent | 0acb554 | 0e599bb | 54c3343 | 54c3343 without this fix |
|---|--:|--:|--:|--:|--:|--:|
| Seed 1 | 55.6 | 55.4 | 62.9 | 62.5 | 61.2 | 54.6 |
| Seed 2 | 68.2 | | | | 76.6 | 67.1 |

So this fix, in 0acb554, is the whole rise in bytes, and nothing was added after 0e599bb. Without it `powercuts` answered 51 of 51 on three cores.
It stays: letting only a first attempt wait, or any for a third as long, won most of the bytes back, but each failed `TestTransfersAndAuditsOfFifteenAccountsDoNotStall`.
