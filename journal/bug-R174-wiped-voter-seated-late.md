# R174: a wiped voter loses its seat, and gets it back after the minute

**Open.** No fix has been tried.

**How it showed.** `ringlab sim scenarios/audit-budgets.json --seed 430028` breaks `settles`: in one arc at b38b735, and in three at 5925071.

| After churn | Peer 21, whose disk was wiped, in arc `1110*` |
|---|---|
| 15 s | is still copying six arcs, and loses its seat |
| 43 s | is invited back, and has its copy 3 s later |
| 62 s | takes the seat of a sound voter |

**Cause.** Not found. Sound voters should stop giving way at 53 s, so something opened the window again or held it open. The change came 15.5 s after the copy, which is the wait for a still arc.

**Test.** `TestAWipedVoterIsNotSeatedAgainLate` replays the seed. From 500c3ca it passes, as did 64 other seeds, since the copy now ends before the seat is lost.
The window's rules did not change, so the bug is taken to remain, and its test needs a case that does not rest on a seed.
