# The scenarios with quiet ends

Each had its `drain` set to 20 or 90 minutes, and ran with seed 9101 unless another is given. Every promise held, except where the table says.

| Scenarios | Peers | Quiet minutes | Result |
|---|---|---|---|
| every `audit`, on its own seed, now in the tests | as shipped | 20 | held |
| `audit-budgets`, seeds 7001 to 7016 | as shipped | 20 | nothing bounced. Before [R21](bugs/R21-shed-and-forgotten.md), 7014 and 7015 failed |
| `audit-budgets` (and 9102), `-settle`, `-members`, `-healing`, `-liars-1` | as shipped | 90 | held |
| `thrash`, and seed 9102 with 20 minutes | as shipped | 90 | nothing bounced |
| `restarts`, `growth` | as shipped | 20 | held |
| the four `cut`s, the five `storm-`s, `partition` | 80 | 20 | held |
| `liars` | 80 | 20 | failed through [R130](bugs/R130-new-data-is-a-cause.md), and holds since |
| `storm`, `peak`, `timeline`, `lanternfield`, `hottest-account`, `ingest`, `home-storm`, `-ledger`, `-hot`, `-bigapp`, `-import` | 64 | 20 | held |
| `home-day` | 40 | 20 | held |
| `phones`, seed 1 | 100 | 20 | `settles` failed in 1 of 40, where it was 31 before [R171](bugs/R171-public-seat-nobody-can-take.md). The check then excused [R264](bugs/R264-public-voter-not-relieved.md), so it will now fail more |

That one is [R25](bugs/R25-no-standby-left.md). Four holders went within three minutes, which used up the standbys, and then a voter. Seven strangers copied 1.25 GB at once,
and the first took over six minutes where its link needed 67 s. The seat was filled 146 s after the last churn. Copies do not favour the stranger that a seat waits for.

The runs span several commits of one morning. `large/*` was not run.

**`home-refill` as shipped,** with 320 peers on 0e599bb, broke `settles` on all three new seeds, and `cohort_changes` on one. Each run took 144 to 165 minutes on one shared core. Churn stopped at 216 s.

| Seed | Late arcs | The last dead voter was replaced, s after churn | Changes after churn |
|---|---|---|---|
| 7101 | `01010*`, `01100*`, `01011*` | 193.8, 202.8, 204.8 | 3 in `01010*` and `01011*` |
| 7102 | `00100*` | 61.8 | at most 2 |
| 7103 | `10001*` | 136.8 | at most 2 |

The records show that each of those seats went to a peer within 12 s of the end of its copy, as in [R25](bugs/R25-no-standby-left.md). The third changes are [R470](bugs/R470-a-change-for-each-copy.md). Every other promise that the runs tested held, and nothing bounced.
[The earlier figures](figures-of-earlier-releases.md#simulated-waits) have their write p99s. This page and the manual at first gave only 7102, the best of the three. None has been run again on later code.

An earlier try gave no verdict. Seeds 9101 to 9103 ran on 2228a16 with an early, uncommitted form of 3ec2798, and so without R171. After 72 minutes they had reached 400, 410 and 390 s of 600.
Their processes then ended with no result and no error of their own. Each had 22 GB of memory. What ended them is not known.

At 64 peers, seed 9101, as otherwise shipped and with the fixes of 5925071, it broke no promise: 8 arcs settled, and none of 238 copies bounced.

## With the stricter `settles`

These had a `drain` of 21 minutes, and seed 9201 unless another is given. `settles` no longer [excuses every peer that shed an arc](bugs/R341-nobody-recalled.md). None took more than 3.5 GB.
A ring of 40 peers has only four arcs, and a scenario with no churn gives `settles` nothing to judge.

| Scenarios | Peers | Commit | Result |
|---|---|---|---|
| `phones`, seed 1 | 100 | 0e599bb | `settles` failed in 31 of 40 arcs and lulls, through [R264](bugs/R264-public-voter-not-relieved.md) |
| the same | 100 | about 793c21d, before the stricter check | it failed in 1 of 40: a seat was filled for safety after 166 s, with copies of up to 160 s where the link needed 67, as in [R25](bugs/R25-no-standby-left.md) |
| every `audit`, on its own seed, with 20 minutes | as shipped | 33ed6bb | held |
| `audit-budgets`, seeds 7014, 7015 and 9201 to 9203; `restarts` | as shipped | 8adaa64 | held |
| `thrash`, `storm-at-once`, `-return`, `-refill` | 64 | 8adaa64 | held |
| the four `cut`s, `partition`, `liars`, `storm`, `storm-10s`, `timeline`, `peak`, `lanternfield`, `ingest`, `hottest-account`, `warm-account`, `home-storm`, `-ledger`, `-hot`, `-bigapp`, `-import`, `-day` | 40 | 155a8a5 | held |
| `storm-join` | 40 | 155a8a5 | failed through [R343](bugs/R343-copy-just-in-time.md), and holds at 33ed6bb |
| `growth` | as shipped | 8adaa64 | no verdict: it was stopped after 25 minutes on a busy machine, 40 s from the end of its traffic |

`home-refill` and `large/*` were not among them, and none had 90 quiet minutes.
