# A second look at tests that were changed

These changes lie between d6ef6ac and 2228a16. The verdicts are model-labelled, by a reader that wrote neither them nor the product.

| Change | Verdict | Evidence |
|---|---|---|
| The promise `serves` (0ba2891) | **Sound; its test had two gaps** | It only adds failures. Of five faults planted in `serves.go`, `TestServes` caught three. It passed with reads and writes counted together, and with `full` taken for a stall. It now catches both |
| No excuse for barred peers (e89fea5) | **Sound, and stricter** | With the excuse put back, `TestOnlyLiarsAreBarredAndTheyAreOwedNoSeat` fails |
| `settles`, in the same commit | **Stricter on time, weaker on who votes** | It fails every late change of voters, and now passes a nearer peer whose copy was late. So it does not check all of V8. ringstress does, and that is [R170](bugs/R170-slow-newcomer-has-no-vote.md) |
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

## The rest, from d6ef6ac to 29eb43e

These verdicts are model-labelled too, by a reader that wrote none of the changes that they judge. They rest on reading each file's whole difference, and the cases that test it.

| Change | Verdict | Evidence |
|---|---|---|
| New data that overfills a holder or forces a split starts an arc's time and count again (R130, R265) | **Weaker, with reason** | Writes are a cause, as a change of budget is. It is judged from sizes and budgets, for those arcs alone, and taking on an arc is no cause. An arc that is already late gets no new time |
| `no_bouncing` takes a wiped peer for a newcomer (R21) | **Weaker, with reason** | It needs a copy whatever it dropped. The wipe must be that peer's, and lie between the drop and the return: three cases fail otherwise. `settles` owes such a peer a seat again |
| An arc that is being copied takes its whole room | **Weaker, with reason** | Fewer peers are owed a seat, but one that took it would pass its budget when its copies end. `TestAnArcThatIsBeingCopiedTakesItsWholeRoom` holds the boundary |
| `failures.txt` is gone (7b68bb9) | **Stricter** | The greedy app's limit is the same, and is now required. The list also made `TestScenarios` name `home-ledger`, but that was skipped without `-large`, which CI never gave |
| Two tests went with R331's fix (8f8fd43) | **Sound** | They required the stop that [R400](bugs/R400-small-voter-stops.md) shows to be wrong, of code that is gone. Two new ones require the opposite. Neither was in d6ef6ac |
| R331's test needs 1 MiB of blocks run, where it was 30 | **As strict** | The 30 MiB was the undone fix's leeway. A fix may stop anywhere above the floor, which still rejects a peer that runs nothing. The limit is still 40 MiB, and `Fails` breaks the suite if the test passes |
| `silent` accepts the error about one half | **Weaker without reason; narrowed again** | It accepted it if either half was a single arc, though that half's voters were running. Now at most f of that half's voters may be running. The trial passed once with that |
| `t.Skip("chromium is not installed")` | **Not silent in CI** | `.ci/run` installs Chromium, and fails on any skipped test. A plain `go test` without it does skip |

| File | Verdict |
|---|---|
| `check/blame.go` | Stricter: no excuse for a barred peer |
| `check/bounce.go` | Stricter for a withdrawn offer. Weaker, with reason, for a wiped peer |
| `check/changes.go` | Weaker, with reason: new data |
| `check/check.go` | Stricter: it adds `serves`. Its other lines wire and describe the changes here |
| `check/ideal.go` | As strict: `public >= publicSeats()` is the old inequality |
| `check/lulls.go` | As strict: only a comment changed |
| `check/replay.go` | Weaker, with reason: a copy's whole room |
| `check/settle.go` | Stricter on time, and on standbys that are passed over. Weaker, with reason, for new data, and for a late copy, which is R170 |
| `check/story_test.go` | As strict: it can place keys |
| `check/world_test.go` | Stricter: three cases now must fail, and none that failed now passes. Those of a late start and a stalled copy moved to `TestANearerPeerWaitsOnlyIfItsCopyWasLate` |
| `expected/failures.txt` | Stricter: removed |
| `audit-blackouts.json`, `audit-cuts.json` | Stricter: one more promise must be exercised |

## `serves` and a client that died just before a cut (884a3ae)

This verdict is model-labelled, by a reader that did not write the change. **The old check was wrong. The new one was looser than it had to be, and is narrowed.**

- **The old check.** V21 frees a dead client's keys only once its arcs serve. In [R545](bugs/R545-dead-client-just-before-a-cut.md) one went out 0.7 s after the client died, before anyone was due to finish for it. V32 held, since the sound arc answered for other keys. V31 is about the fronts, which that run does not use.
- **What the new one excused.** It counted all the voters that were away at any time in the call or the next 3 s. Two stalls planted in `TestServes` passed it, and failed the old check. In one, the other arc lost only one voter at a time. In the other, it was out for 0.1 s and then served for 5.8 s.
- **Narrowed.** The other arc must be out during the call, as before, or at the moment when the 3 s end. Both stalls are caught again, and seed 50007 holds every promise.
- **A fault planted in the product.** With dead clients' intents left for ten minutes, the old and the narrowed check both broke `serves` in `audit-healing` with seeds 1, 2, 3 and 50007. They named the same arcs, for the same apps.

## The other changes since 54c3343

These verdicts are model-labelled, and rest on reading. None is by a change's author. No test file was removed.

| Test | Judged by | Verdict |
|---|---|---|
| `restored_test.go`, `stale_recovery_test.go` | a tester of histories | Stricter: one is unmarked and demands a refusal, and the other's assertions run twice |
| `loans_test.go` | the same | As strict: only its set-up moved |
| ringstress's `silent` (`anchors.go`) | a tester of mixed rings | Stricter: the old excuse was too broad |
| `guards_test.go`, `idle_hang_test.go` | the same | Stricter: two more assertions, and no `MayFail` |
| `large_censor_test.go` | the same | As strict, with a new marked test |
| `revival_test.go` | a tester of recovery | Stricter: more rows, and an assertion |
| `lost_secret_test.go`, `successor_test.go` | a tester of secrets | Stricter, and only added to |
| `safety_test.go` | the same | It keeps its assertions. Its value needed a note, so it no longer covers a write of the unreleased 54c3343 |
| `admit`, `leaver`, `long_chain`, `missed_revocation`, `reanchored_loser`, `recover` and `revoke` in `cmd/ringcohort` | a tester of stewards | As strict: checkpoints have new numbers, and no wait has become vacuous |
| `mobile_test.go` | the reader of `serves` | Stricter: a stopped phone's status must be an error |
| `placement/ring_test.go` | the same | As strict: its helper takes settings, and old callers get the old ones |
| `conflict`, `leave_after_death`, `wiped_voter`, `no_standby`, `recall`, `withdrawal`, `hung`, `closed`, `optional`, and c0f1969's part of `lost_secret` | the same | As strict: they only gain tests, two of them marked as open bugs |
| `ringstress/README.md` | the same | No check changed. It asks for more cores for five trials |

## From c23e584 to cf47e04: reachability, disks, copies and the manual

These verdicts are model-labelled, by a reader that wrote none of the changes. They rest on reading each difference. No old scenario changed, and every change that was found had been declared by its author.

| Change | Verdict | Evidence |
|---|---|---|
| `refusals_on_time` does not judge a refusal whose process the machine did not run (R662, R777) | **Weaker, with reason** | It is skipped, not passed, and only in real runs. The first version also excused a client that starved its own process, which R777 ended. ringstress has no such excuse |
| `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` gives a retry longer (R778) | **Weaker on a busy machine, with reason** | Doubling each try let a write take half a minute. Now a try has over 1.5 s only if a ring with room has just needed half of that |
| `settles` takes a class with `mapping` for public | **As strict** | Such peers now are public. Only `lanternfield` has any, so its figures from before are of a ring with half as many public peers. Real runs assume the mapping, and ask no router |
| A marked test may show a limit, in place of an open bug | **Weaker** | The old test wanted every mark among the known issues. A paragraph that opens with "Limit." now takes it off that page, and no test checks that the manual states the limit |
| R147's test of large writes, and R233's case of four voters, are unmarked | **Stricter** | Both must now pass. A new marked test has the censor that spares withdrawals |
| `absenceOnRules4` syncs its standbys | **Stricter** | Its sleepers had no history to keep. `comeBack` now asserts that they have |
| The planted bugs' patterns, `guards_test.go`, `Config.Public`, `link.Lane` in six of the transport's files, `inOwnNetwork`, dial-backs in the overlay's world | **As strict** | They follow the code. No assertion, limit or seed differs |
| `faultfs` notes a ballast's growth when the file is closed | **As strict** | The room is still taken at once |
| ringstress's upgrades from 0.1 and 0.2 run `rejoin` when `status` asks | **Weaker, since the promise is** | `atonce` and `firstatonce` failed `catches_up` without it. A sleeper used to come back unaided, and now needs its owner: R32's limit, which the manual states. They never accept loss |

## What they still miss

- `serves` passes an arc that answers one request in five, or that wrongly says `full`. A voter that is away for a moment counts as away for the whole stall.
- `serves` passes over a lock that could have been lifted in the 3 s after its client died, if its other arc is out by then. It also passes over one whose other arc was back for under 20 s.
- `no_false_blame` does not judge a peer that lies at any time in the run, even if it was barred before its first lie.
- `exact_balances` cannot see a double transfer that is smaller than the adds of unknown outcome, in a trial with Redis or with leaps of time.
- `cohort_changes` starts its count again each time that a holder passes 90%, so it misses voters that change while the data swings across that line.
- No test runs `home-ledger`, or any other scenario on home links, as it is shipped.
