# A second look at tests that were changed

These changes lie between d6ef6ac and 2228a16. The verdicts are model-labelled, by a reader that wrote neither them nor the product.

| Change | Verdict | Evidence |
|---|---|---|
| The promise `serves` (0ba2891) | **Sound; its test had two gaps** | It only adds failures. Of five faults planted in `serves.go`, `TestServes` caught three. It passed with reads and writes counted together, and with `full` taken for a stall. It now catches both |
| No excuse for barred peers (e89fea5) | **Sound, and stricter** | With the excuse put back, `TestOnlyLiarsAreBarredAndTheyAreOwedNoSeat` fails |
| `settles`, in the same commit | **Stricter on time, weaker on who votes** | It fails every late change of voters, and now passes a nearer peer whose copy was late. So it does not check all of V8. ringstress does, and that is [R170](bug-R170-slow-newcomer-has-no-vote.md) |
| `audit-blackouts` and `audit-cuts` must exercise `no_minority_answers` (0c5dd65) | **Sound, and stricter** | Only `exercises` changed: no fault, load or seed. With their faults removed, both fail for leaving it unchecked |
| ringstress's larger planted double transfer (c5f1b29) | **Sound** | `exact_balances` is unchanged. The amount is one more than the range that this check allows, which is the least that is always illegal. It is still 1 if every add's outcome is known |
| The test of 291,000 cards is out of the race run (9d27fda) | **Sound** | It still runs without the detector. It tests sizes, and its commands (`checkpoint --council`, `sign`, `revoke`) run under the detector in other tests. It passed once under the detector, in 15 minutes |
| Simulated tests run side by side (180d957) | **Sound** | All 256 changed lines add `t.Parallel()`. No test in those four packages reads real time, counts allocations or sets the environment. Under the detector, 98 tests of `client` and `node` ran side by side with no report, before a limit of 14 minutes ended the run. `liars` and `simring` were not run so |

## From 0e599bb to 7067851

These verdicts are model-labelled too, by a reader that wrote none of the changes. The new tests of the lab's checks were also run against the checks of 0e599bb.

| Change | Verdict | Evidence |
|---|---|---|
| `no_bouncing` does not excuse a peer that withdrew its offer (R341) | **Stricter** | It only adds drops. The earlier check misses the new case |
| `settles` excuses a peer that shed an arc only until a loss calls it back (R341) | **Stricter** | Both conditions narrow an excuse. The earlier check misses two of the new cases. `wiped_test.go` moved unchanged to `shed_test.go` |
| `settles` tells apart 4 of 19 kept public voters, where it was 7 (R264) | **As strict** | A voter that is kept while a phone could take its seat fails either way. The unit test's cases follow the new number |
| `serves` passes over a request behind a lock (R175) | **Weaker, and rightly so** | V21 frees a key only once its transaction's arcs serve. The excuse needs an unanswered transaction on that key, with another arc out. It also covered a transaction that had since been answered, or had had time to finish. ffdf08e ends both, and only narrows it |
| ringstress's `silent` accepts `revoke`'s error about one half (R84) | **Weaker; since narrowed** | It accepted the error in any ring, and now only if a half is a single arc. There the command no longer has to exit 0. The checkpoint must still reach every peer, and the key be refused |

## What they still miss

- `serves` passes an arc that answers one request in five, or that wrongly says `full`. A voter that is away for a moment counts as away for the whole stall.
- `no_false_blame` does not judge a peer that lies at any time in the run, even if it was barred before its first lie.
- `exact_balances` cannot see a double transfer that is smaller than the adds of unknown outcome, in a trial with Redis or with leaps of time.
