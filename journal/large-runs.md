# Every large scenario in two hours

Twelve cores of an AMD EPYC and 85 GB ran them, two or three at a time, beside other work.

| Scenario | Millions of events | CPU-minutes | Memory limit, GiB |
|---|--:|--:|--:|
| `storm-at-once`, `storm-10s` | 111, 116 | 15, 16 | 24 |
| `storm-return`, `storm-refill`, `storm-join` | 202, 242, 253 | 30, 37, 42 | 27 |
| `cut-stretch`, `cut-mute` | 315, 318 | 35, 33 | 30, 27 |
| `cut-random`, `cut-deaf` | 565, 528 | 77, 79 | 32, 27 |
| `restarts` | 388 | 69 | 27 |
| `thrash-hour` | 1,349 | 149 | 30 |
| `thrash-day` | 1,198 | 82 | 4 |
| `thrash-day --undamped`, 13.5 hours of it | 1,262 | over 267 | 17, then 27 |

## Speed

The profiles were flat and bound by memory, as [before](simulator.md). Three small changes were made together: workers meet once in a window, there are twice
the shards, and huge pages cover all that `GOMEMLIMIT` allows, where they had covered 1 GB of the undamped run's 11. With a profile-guided build, that run's
first minutes went at 15 times real time on 4 cores, against 10 on an equally busy machine.

## The undamped day did not end

I took its first speed for its speed, twice. Without damping the ring changes epochs all the time, and the heap grows with them.

After 2 hours it was 10 GB, of which 5.6 GB were paths: each peer remembers 512 cohorts, each with its own copy of the links that prove it. The run was begun again
with a trial build in which `lineage.Extend` shares equal paths among peers. That build is not kept, since a real peer has nobody to share with. It ran the same events and moved the
same bytes as the plain build at each of the times compared, up to 2 hours.

It still fell from 19 times real time to 9, with 10 GB live after 10 hours. Raising its memory limit in mid-run gained little. By then 5% of its time went to scanning archives of ended epochs, which
hints that they pile up when epochs never rest.

Bytes moved only grow, so the run was stopped once it had passed 100 times the damped day. Its cores then ran the two one-way cuts. The whole day would
need about 10 CPU-hours and 40 GB.

`Extend` appends to a clipped slice, which doubles its capacity. An exact allocation should halve what paths cost a real peer too.
