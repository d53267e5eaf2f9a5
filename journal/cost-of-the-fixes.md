# What the fixes cost in throughput

d6ef6ac against 818e573. Three alternated runs of each, on an otherwise idle 32-core AMD EPYC VM, over loopback:

    go run ./cmd/ringlab versus --out out/tune --systems ringcohort --works put,transfer,get \
        --rounds 1 --duration 5s --in-flight 4096 --procs 2

| Median (range) | d6ef6ac | 818e573 |
|---|---|---|
| Puts a second | 30,742 (20,745 to 32,353) | 30,704 (29,108 to 31,413) |
| Transfers a second | 8,100 (6,833 to 9,026) | 6,942 (6,931 to 7,041) |
| Transfers' p99, ms | 1,157 (1,016 to 1,531) | 3,471 (2,568 to 3,566) |
| Seconds for the transfers and the check of every balance | 9 (9 to 9) | 17 (13 to 17) |
| Gets a second | 198,571 (198,223 to 207,542) | 173,512 (171,452 to 179,828) |

Puts are within the old range. Transfers' median is 14% lower, though the old release's first run was lower still, and the slowest at saturation take three times as long. Gets are 13% slower. No request failed.
The same comparison at 7700b3b gave transfers 23% lower, nearly four times their p99, and gets 15% slower; the difference may be noise.
The check of balances after saturation also takes up to 8 s longer, as if some keys stay locked for that long. A profile showed no new hot spot. None of these was traced to one fix, or tuned.

Not measured: waits in `home-storm`, and the time to serve again after a blackout. [Waits](../docs/lab/waits.md) has those of `home-refill`.

## The fixes of the losses, and rules 6

c23e584 and b9632ca took turns three times on `home-storm`, with 320 real peers and seed 9107. [Waits](../docs/lab/waits.md#on-320-real-peers) has the figures, which show no cost and no gain.
The p99 followed how long the machine waited for its host's CPUs: 536 ms at 6 s of waiting, and 700 at 193 s. Over all writes, first contacts included, it was 543 to 711 ms before and 626 to 690 after.

b9632ca lacks the faster copies, the reads without locks, and the probe that a first write now makes in a young ring (R640). Throughput at saturation was not measured again.

Under the race detector, at four times the machine's cores, `TestAQuotaBoundsTheWholeRingAndReadsStoreNoValues` once got `unavailable` in place of `full`.
By reading, a lender missed the fixed `askTime` though the call had a minute. That code is unchanged, and the failure was not reproduced.

## The fixes to restores, restarts, clocks and full disks

abbee437 against 0768b630, by the command at the top, in three alternated runs on an idle 32-core AMD EPYC VM. No request failed.

| Median (range) | abbee437 | 0768b630 |
|---|---|---|
| Puts a second | 27,169 (21,282 to 30,174) | 28,648 (25,191 to 30,229) |
| Transfers a second | 6,248 (5,110 to 6,278) | 6,645 (6,507 to 7,208) |
| Gets a second | 199,960 (176,143 to 205,480) | 193,792 (184,449 to 195,492) |

Gets' median is 3% lower, within the old range. Each commit's first run was its slowest for puts and gets, and abbee437's waited 42 s for its host's CPUs.

## The fixes to old disks, imports and pages

b906154d against 1dea3bb4, in the same way. No request failed.

| Median (range) | b906154d | 1dea3bb4 |
|---|---|---|
| Puts a second | 30,336 (25,441 to 32,137) | 32,148 (26,084 to 32,248) |
| Transfers a second | 6,580 (5,684 to 6,898) | 6,684 (6,268 to 6,781) |
| Gets a second | 211,564 (169,141 to 216,388) | 201,636 (167,540 to 209,599) |

Gets' median is 5% lower. They were lower in each of the three pairs, by 1 to 5%, which was not traced. The ranges overlap.

## The fixes to stopped restores, late answers and ports

6bfa702f against 0802da92, in the same way. No request failed.

| Median (range) | 6bfa702f | 0802da92 |
|---|---|---|
| Puts a second | 30,710 (24,137 to 31,088) | 31,679 (29,036 to 33,515) |
| Transfers a second | 7,064 (6,253 to 8,681) | 7,372 (7,259 to 7,397) |
| Gets a second | 203,226 (180,915 to 217,569) | 201,825 (187,313 to 206,715) |

No cost shows in these. 6bfa702f's first run waited 350 s for its host's CPUs. In one run of 0802da92 the transfers' p99 was 2.8 s, where the other five had 1.2 to 1.6, which was not traced.
