# Q5: what `.ci/run` did not run

**How it showed.** With a warm cache, `TestImportsPointDown` passed after `gateway` was made to import the lab, since Go's cache does not see what `go list` reads.
The rest was found by reading.

| Gap | Now |
|---|---|
| results came from the cache | `-count=1` |
| tests skipped in silence if a mount or a program was missing | any skip fails the run, but for a scenario that needs `-large` |
| the tests of `experiments/seats` never ran | they run |
| the race run left out `backup`, `console` and `lab/real` | it has them |
| no `audit` scenario had to exercise `no_minority_answers` | `audit-blackouts` and `audit-cuts` must. Each did on 6 seeds of 6 |
| no test ran the brief's storm, thrash and cuts | `TestTheBriefsThreeFailuresAtASmallSize` runs `storm`, `thrash`, `partition` and `restarts` at 48 peers, otherwise unchanged, in about seven minutes of a core |
| a port was freed before its test used it | `peertest.FreePorts` holds a block of ports against other tests for the life of the process |
| `TestSpreadRunSurvivesTheKillingOfAHost` slept until its peers should be frozen | it waits until they are. Its fixed ports are on loopback addresses of its own |

**Cost.** The added tests take about a minute, and the added packages a few minutes of a core under the race detector.

**Left.** No test runs the other scenarios: at 40 peers they take one to three minutes each on a busy machine.
Of the tests with real peers, only `TestEveryOtherFaultIsCarriedOut` has links slow enough for UDP. ringstress has many such trials, and CI only builds it.

A line in `failures.txt` had no figure, so it never failed. Once its last line was gone, the list and its package were removed, and with them CI's one allowed skip. Its tests hold the same limits, and a miss now fails unless it is a known issue.
