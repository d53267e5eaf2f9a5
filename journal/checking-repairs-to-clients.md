# Checking the repairs to clients

## R210 with the command

The command was built with its loop's clock three hours slow, and run against four peers of `dev`. Its counter ended exact, before and after the two fixes.

| The `.clocks` file | Result |
|---|---|
| Absent, or a day stale | Status 75 once, and the retry is served |
| Shared by twelve commands at once, six with one id | All served, and seven applied |
| An older copy put back | Served |
| Cut short | Refused every time: [R276](bugs/R276-damaged-times.md), fixed |
| From another machine | A double apply in simulation: [R275](bugs/R275-times-from-another-machine.md), fixed. The command now ignores it |

No real machine slept or restarted.

## `Txn`

The second release's `examples/` and `example_test.go` still compile, and the docs' one literal names its fields. An unkeyed literal does not compile. `App` has gained an unexported field too. The changelog said neither, and now does.

## Changed tests

| Test | Verdict |
|---|---|
| `TestKeysThatFilledAQuotaWithLoansFitItAgain` | Sound. It no longer asks that all runs fit equally many keys, but that a restore fits the best run's, which is the promise. It also passes at its old size, of 64 arcs and 2 MB |
| `resendAndSleep` | As strict. Its earlier callers pass in the old form too. In R215's case the old first sender is refused once, with nothing applied, and its retry is served |
| `TestASilentArcHoldsAThoroughCheckUpOnlyIfNoOtherHasAKey` | Weaker, by reading: it now binds only `accept`. The ordinary case is a wrong answer, marked and listed as R201 |
| `ringstress ceiling` | Stricter, by reading: it adds a condition and keeps the load. It was compiled, and not run |
| `TestOneListCanUseMostOfAQuotaAndThenAnother` | Stricter, by reading: its bar rose from 2/3 to 3/4 |

## Only rerun, or only read

Tests of R173, R190, R200, R202, R210 and R218 passed with three other values of `RINGCOHORT_TEST_SHIFT`, and those of R214 and R215 passed once. No new case was tried against any but R210 and R121.
R191, R211 to R213 and R216 were only read, and not all of their diffs. R217 was not checked.

By reading, R201 is a little wider than one request: once a request with a short timeout has ended the search, the client trusts its file for good.
