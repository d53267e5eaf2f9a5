# Wide arcs and the beat, beside version 0.5

Does the new design cost a ring anything that has room to spare? 320 real peers ran `home-storm` on a quiet 32-core EPYC VM, old and new in turn, each with its own defaults and a new seed for each pair.
Old is 4fdf3b8f, which had 32 arcs. New is 5c8ba9b5, which had 8. Later fixes, such as those to passing on a coordinator's role, are not in it. To save time the scenario was cut off 5 s after the storm, so settling was not compared.

    jq '.duration="105s" | .windows|=.[:2]' scenarios/home-storm.json > cut.json
    go run ./cmd/ringlab run cut.json --peers 320 --seed 7301 --out out/storm

These are all six runs. Each answered every request of the storm, and broke no promise.

| In the storm; waits in ms | 7301 old | new | 7302 old | new | 7303 old | new |
|---|--:|--:|--:|--:|--:|--:|
| All writes, p50 | 299 | 326 | 300 | 318 | 295 | 320 |
| **All writes, p99** | 665 | **704** | 662 | **520** | 651 | **496** |
| Writes of running clients, p99 | 664 | 692 | 661 | 497 | 650 | 455 |
| First contacts' writes, p99 of about 130 | 917 | 1,240 | 980 | 885 | 824 | 855 |
| All reads, p50 | 196 | 216 | 196 | 211 | 194 | 213 |
| All reads, p99 | 330 | 442 | 337 | 363 | 320 | 351 |
| Reads of running clients, p99 | 325 | 441 | 330 | 357 | 315 | 345 |
| **A peer's CPU, ms/s** | 64.5 | **28.4** | 66.5 | **30.7** | 60.4 | **28.5** |
| Sent by a peer, kB/s | 100 | 77 | 101 | 79 | 98 | 76 |
| A peer's memory, MiB | 37 | 30 | 37 | 31 | 36 | 31 |
| Clients' cores, over the whole traffic | 2.4 | 1.9 | 2.5 | 2.1 | 2.4 | 2.0 |
| Longest outage of a key, s | 2.6 | 1.3 | 1.5 | 1.7 | 1.1 | 1.0 |
| The machine busy at 70 s, % | 72 | 33 | 72 | 35 | 68 | 34 |

- **Gained:** a peer takes 44 to 47% of the CPU, and sends 23% less. The lab's quieter timer is part of that, and was not measured apart.
- **Lost, in every pair:** the typical write waits 18 to 27 ms longer, the typical read 15 to 20, and reads' p99 is higher.
- **Not settled:** writes' p99 was better in two pairs and worse in one. With 8 arcs, one lost coordinator touches an eighth of the writes. That may explain the first pair, which was not traced.

These runs do not tell the changes apart.
