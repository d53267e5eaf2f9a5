# A review of bridges, seat first and the shown time

These changes alter whom a client trusts and who votes, so someone who wrote none of them tried to break them. The method was to read each against its model, follow every
caller that takes a cohort from the directory, and turn each doubt into a test. No cohort was forged, no saved write was lost, and no request applied twice.

## Findings

| | What | Now |
|---|---|---|
| [R913](bugs/R913-a-bridge-breaks-a-skip.md) | A true bridge spoilt a path that skipped to its start: on upgraded rings, and in receipts | fixed |
| [R910](bugs/R910-steward-answered-by-a-bridge.md) | A steward could be answered by a cohort that only bridges prove | fixed |
| [R912](bugs/R912-learners-starve-seated-copies.md) | An arc waited 11 minutes for seated copies, where f3b3159 took 16 s | fixed; it still waits for a copy, up to 4 minutes in these runs |
| [R914](bugs/R914-unseated-voters-end-no-outage.md) | If the copiers die too, an arc stays out that came back at f3b3159 | a limit |
| [R911](bugs/R911-an-old-time-suits-a-slow-clock.md) | A liar costs a client whose clock is hours slow one call | a limit |
| `seated_copies` | A voter that began its copy again every 40 s broke neither new check | fixed: its time runs on while it has the seat |

The model of bridges keeps a proof as a set of cohorts. So it could not show R913, which is about the signatures between two of them.

## Searches

| Test | Tries | Size |
|---|---|---|
| `TestNoMixOfLinksForgesACohortOrSpoilsAProof` | handoffs, skips and bridges in any order, under rules 5 and 6, with f liars, retired keys, a checkpoint and a store that is reopened. It fails if f signatures will do, and without R913's fix | 60 seeds of 300 proofs |
| `TestAFirstContactsWriteAppliesOnceWhateverTimeItIsShown` | sleeps, leaps and replays, with the certified time that best suits the client's clock. The older search was never shown one | 6,000 histories |
| `TestAnArcThatSeatsCopiersOutlastsASecondStormAndPowerCuts` | two storms under writes, with NAT and power cuts | 40 histories after R912's fix: all serve, and keep every saved write |

A recovery counts no voter that is still copying, and those that finish during it do not restart the old cohort. The receipts of 0.1, 0.2 and 0.3 verify.

Bridges across splits and rival recoveries, captured arcs, damaged caches, polls, and lying or restored newcomers were only read, beside their authors' tests.

## The checks

`settles` is unchanged: it runs the same code with the new allowance off. `cohort_final` catches a late change, too many copiers, and a voter that drops its copy.
`seated_copies` takes a copy's size from the copier's own report, and excuses one that restarts. Nothing checks that all 19 can vote no later than before; reports give `whole_s` to compare.

## Old tests that were changed

| Change | Verdict |
|---|---|
| Renamed calls, new methods of fakes, a planted rule's text, and marks taken off unchanged bodies | as strict |
| Paging on a past with no bridges; a probe that takes a short proof | as strict |
| `TestAReportIsWithdrawnFromAFormerCoordinator`, deleted | its rule is gone, and its successor checks the outcome for every voter |
| Counts of copies and standbys, for the floor of 26 | as exact. A returning standby is no longer taken back at once, by design |
| Four lying standbys, with a shorter set-up | as strict: the liars are still the only live standbys |
| The last public voters give way | follows the new rule. With three public peers that left, slept or were metered in turn, the arc served as at f3b3159 |
| Connections that opened, and not dials | weaker, by design: a first contact now dials |
| A client that is told to remember nothing | as strict |
| R176's replay | **passes on a changed workload.** The lab now says which sendings are first. A named id that does not is still refused, as R176 says, and the lab tries that path only in resends |
