# Review of changed tests, 52c64d7e to edd4818e

The reviewer wrote none of them. Verdicts come from reading, unless marked "ran".

| Change | Verdict |
|---|---|
| `settles`, with no pauses | As strict. The dispute rule is equivalent, and a recovery excuses less |
| `settles`, with pauses | **Weaker without good reason**, in part. A voter that pauses 100 ms every 2 s may name itself coordinator for 240 s (ran). Cap one voter's dissent |
| ringstress `recoverArcs` | **Weaker without good reason.** Written-off peers die about 5 s after the heal, not after the whole quiet time. The minute starts later. Leave them out of the nearest instead |
| `govern` gives peer 0 the last seat | **Weaker without good reason**, mildly. In about 88 uses, peer 0 is never the first coordinator. Only recoveries of exactly half need that |
| Newcomers after a burst supply no copies | Was weaker without good reason: it failed unfiltered (ran). HO7's marked test now keeps that case. It still fails without CR11's fix (ran) |
| Blackout tests, and set-ups that accept an outage | Weaker by design (K3) |
| `KeepsWitness` in seat trials and the liars' search | Same runs, but weaker by design. Those power cuts skip the real wait |
| Recoveries with more survivors or write-offs, `recovers_all_that_it_may` | Weaker by design. A recovery needs a majority |
| `TestTheLastSignerLooksAgainForARivalsVoters` | Weaker by design. The refusal stays. The later success is gone |
| R67's two tests | As strict for rules 7. Ids first sent to older arcs are not covered |
| Stall tests | Stricter: no room is given back. The limit is a minute, as at the start |
| `TestVotersKeepTheBlocksThatAReadyPeerLacks` | As strict about pins: it fails without them (ran). It no longer fetches across the handoff |
| Hidden backlogs, the `copies` game, members' books and seeds, serial hooks, the rules 6 clock test, shared set-ups | As strict |
| `cohort_final` deleted | As strict. `settles` demands more |
| `serves`, `linearizable`, `refusals_on_time`, new checks, other ringstress checks | Stricter. `catches_up_unaided` is an expected failure |
| Removed marks, exact footprints, two leaps, withdrawals, dials, `recoverTwice`, revival plans, re-anchoring, revocations, routine checkpoints | Stricter |

No existing scenario changed.

## What followed

Another reviewer, who wrote none of these either, judged the next changes.

| Change | Verdict |
|---|---|
| `settles` at abbee437, with no pauses | As strict as 3baa0ff9's. On 400 records with planted disputes, missing copies and dead coordinators, the two rules agreed in all 75,447 rounds, of which 26,199 were disputed (ran) |
| The same, with pauses | **Still weaker, and mended.** A voter that often paused could dissent for ever if it agreed for one sample in twelve, or if the standbys changed every 5 s (ran). Voters may now differ for at most 10 s longer than they agree. `TestBriefPausesExcuseNoLastingDispute` has both cases |
| `TestRecoverDoesNotCallTheChoiceOfOneHistoryLossless` and `TestAPeerThatKeepsAnotherHistoryRejoinsOnItsOwnersWord` rewind their witnesses | As strict. No assertion or limit changed, and each still waits for a peer to say "has two histories", so it cannot pass without its case. A disk alone no longer makes that case, and `TestRestoredVotersWaitForTheLastHolderOfASavedWrite` demands so. The second also deletes its client's heights, or that would refuse the older history |
| ringstress `recoverArcs` | Mended. Its steps have their old order, and written-off peers run through the quiet time, left out of the nearest. `recovery` and `recovergroups` pass (ran) |

## The arguments

**K3 holds for memory snapshots.** A resumed machine cannot tell that it went back. It does not hold for every disk snapshot. Voters could wait for a steward whenever no member has a witness. That costs a steward after every total power cut. Other arcs could also keep heights. Both are costs, not impossibilities.

**R40 holds.** The five see only two dead voters, and must serve. The only safe course is to refuse every write-off, which loses the arc.

**R531 holds only in general.** With a majority dead or wiped, nothing shows the first recovery. But the marked test is not that case. The entry itself gives a rule that stops it, and rejects it for availability. The customer allows that cost. So a fix is left to try.

**PC9 is not shown.** It says "not tried". Deposing a lagging coordinator costs only availability, and would narrow the liar's five minutes. For clocks that go back, voters could track the arc's time by their monotonic clocks, and refuse entries while blocks lag it. Restarts and undone leaps need care. This was not tested.

**R914 is defeated by its own table.** The third rule is called safe, and ends both outages. Its only obstacle is version 0.4. The customer allows a change of protocol, and the rule could wait until old peers and clients are gone. No data is lost, so putting it off is fair.
