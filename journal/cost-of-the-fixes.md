# What the fixes cost in throughput

d6ef6ac against c7651b5, which has most of the fixes but not the coordinators' (L2, L4, T15, G1 to G4). Three alternated runs of each, on an
otherwise idle 32-core AMD EPYC VM, over loopback:

    go run ./cmd/ringlab versus --out out/tune --systems ringcohort --works put,transfer,get \
        --rounds 1 --duration 5s --in-flight 4096 --procs 2

| Median (range) | d6ef6ac | c7651b5 |
|---|---|---|
| Puts a second | 27,723 (17,378 to 31,387) | 26,240 (25,067 to 30,236) |
| Transfers a second | 6,603 (5,283 to 7,664) | 6,420 (6,262 to 6,523) |
| Transfers' p99, ms | 1,525 (1,479 to 1,634) | 2,941 (2,474 to 3,097) |
| Gets a second | 179,372 (169,243 to 193,312) | 158,737 (148,389 to 165,330) |

Puts and transfers are within the old range. Gets are 12% slower, and the slowest transfers at saturation take twice as long. Neither was traced to one fix, or tuned.

Not measured yet: waits in `home-storm`, and the time to serve again after a blackout.
