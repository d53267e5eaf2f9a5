# What the fixes cost in throughput

d6ef6ac against 7700b3b. Three alternated runs of each, on an otherwise idle 32-core AMD EPYC VM, over loopback:

    go run ./cmd/ringlab versus --out out/tune --systems ringcohort --works put,transfer,get \
        --rounds 1 --duration 5s --in-flight 4096 --procs 2

| Median (range) | d6ef6ac | 7700b3b |
|---|---|---|
| Puts a second | 31,973 (17,464 to 33,893) | 30,764 (28,614 to 31,442) |
| Transfers a second | 8,455 (5,645 to 8,787) | 6,477 (6,279 to 6,540) |
| Transfers' p99, ms | 1,016 (973 to 2,013) | 3,906 (2,953 to 4,174) |
| Seconds for the transfers and the check of every balance | 9 (8 to 9) | 18 (13 to 19) |
| Gets a second | 200,139 (191,559 to 200,697) | 169,300 (166,992 to 175,764) |

Puts are within the old range. Transfers' median is 23% lower, though the old release's first run was lower still, and the slowest at saturation take nearly four times as long. Gets are 15% slower. No request failed.
At 7b68bb9 the p99 had doubled and gets were 11% slower, so later fixes added to both.
The check of balances after saturation also takes up to 10 s longer, as if some keys stay locked for that long. None of these was traced to one fix, or tuned.

Not measured yet: waits in `home-storm`, and the time to serve again after a blackout.
