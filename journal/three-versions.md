# Three versions on one storm

The first working version (8c3c2c2), version 0.5 (4fdf3b8f) and this release ran the storm of `home-storm` on 320 real peers, in turn, on a quiet 32-core EPYC VM. Each used its own lab and defaults, with a new seed for each round.

    experiments/side-by-side/versions.sh 9101 ./ringlab OLD/ringlab FIRST/ringlab

The first version cannot declare data, so the scenario had none, and copies were small. It ended 5 s after the storm. Waits are in ms, for the storm's minute, and an unanswered request counts as infinite.

## Before the last changes

This release was 13a27d72. The seeds were 9101, 9102 and 9103, and these are all nine runs. None broke a promise that its own lab checks.

| | First working | Version 0.5 | This release |
|---|---|---|---|
| Running clients' writes: p50 | 421; 432; 449 | 332; 309; 308 | 336; 334; 335 |
| **Their p99** | 1,010; 2,070; 1,680 | 766; 695; 674 | **510; 498; 514** |
| First contacts' writes: p99 of about 120 | 1,850; infinite; 3,480 | 872; 788; 835 | 626; 593; 782 |
| All writes: p99 | not reported | 769; 696; 675 | 512; 506; 527 |
| Running clients' reads: p50 | 195; 199; 205 | 210; 199; 199 | 222; 221; 221 |
| Their p99 | 820; 1,750; 1,470 | 425; 337; 325 | 402; 390; 389 |
| Unanswered, of about 69,000 | 0; 357; 27 | none | none |
| A peer's CPU, ms/s | 65; 64; 64 | 63; 63; 62 | 24; 25; 24 |
| A peer's memory, MiB | 18 | 34 | 29 |
| The longest outage of a key, s | 3.4; 16.1; 8.8 | 2.3; 2.1; 1.3 | 1.2; 1.0; 1.0 |

Version 0.5's first run lost a tenth of its CPU to other tenants. Beside its other two, the typical request now waits 22 to 27 ms longer, and reads' p99 is about 60 ms higher.
