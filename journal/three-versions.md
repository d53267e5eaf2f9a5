# Three versions on one storm

The first working version (8c3c2c2), version 0.5 (4fdf3b8f) and this release ran the storm of `home-storm` on 320 real peers, in turn, on a quiet 32-core EPYC VM. Each used its own lab and defaults, with a new seed for each round.

    experiments/side-by-side/versions.sh 9101 ./ringlab OLD/ringlab FIRST/ringlab

The first version cannot declare data, so the scenario had none, and copies were small. It ended 5 s after the storm. Waits are in ms, for the storm's minute, and an unanswered request counts as infinite.

## The release

It was df392712, which lacks only a client's longer pauses from its third attempt. The seeds were 9111, 9112 and 9113, and these are all nine runs. None broke a promise that its own lab checks.

| | First working | Version 0.5 | This release |
|---|---|---|---|
| Running clients' writes: p50 | 427; 442; 446 | 308; 308; 312 | 335; 326; 337 |
| **Their p99** | 1,100; 1,130; 1,170 | 678; 682; 677 | **498; 488; 576** |
| First contacts' writes: p99 of about 120 | 1,910; 1,870; 2,180 | 637; 881; 645 | 586; 708; 761 |
| All writes: p99 | not reported | 678; 685; 677 | 509; 498; 579 |
| Running clients' reads: p50 | 197; 201; 204 | 199; 199; 201 | 220; 217; 222 |
| Their p99 | 795; 819; 936 | 327; 324; 326 | 390; 393; 400 |
| Unanswered, of about 69,000 | 0; 0; 7 | none | none |
| A peer's CPU, ms/s | 66; 64; 62 | 62; 62; 62 | 24; 22; 23 |
| A peer's memory, MiB | 18 | 34 | 27 |
| The longest outage of a key, s | 2.3; 2.1; 5.3 | 1.2; 1.3; 1.2 | 1.5; 1.4; 2.2 |

Beside version 0.5, writes' p99 is lower in every round, for 0.38 of the CPU. **The typical request waits about 20 ms longer, reads' p99 is 70 ms higher, and the longest outage is longer.**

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

Version 0.5's first run lost a tenth of its CPU to other tenants.
