# What the fixes cost in throughput

d6ef6ac against 7b68bb9. Three alternated runs of each, on an otherwise idle 32-core AMD EPYC VM, over loopback:

    go run ./cmd/ringlab versus --out out/tune --systems ringcohort --works put,transfer,get \
        --rounds 1 --duration 5s --in-flight 4096 --procs 2

| Median (range) | d6ef6ac | 7b68bb9 |
|---|---|---|
| Puts a second | 30,164 (16,983 to 31,512) | 28,881 (26,329 to 29,798) |
| Transfers a second | 6,965 (4,889 to 8,190) | 6,697 (5,941 to 7,587) |
| Transfers' p99, ms | 1,160 (1,007 to 2,021) | 2,507 (1,537 to 2,906) |
| Seconds for the transfers and the check of every balance | 9 (8 to 9) | 19 (12 to 19) |
| Gets a second | 183,889 (176,793 to 196,760) | 163,112 (157,465 to 180,875) |

Puts and transfers are within the old range. Gets are 11% slower, and the slowest transfers at saturation take twice as long. An earlier measurement, of c7651b5, found the same.
The check of balances after saturation also takes up to 10 s longer, as if some keys stay locked for that long. None of these was traced to one fix, or tuned.

Not measured yet: waits in `home-storm`, and the time to serve again after a blackout.
