# Review of the clients' and stewards' fixes for losses

A second reading of the fixes for R67, R493, R640, R359, R650, R651, R40, R513, R533, R516 and R700, with tests that try to break them.

## Findings

Each had a test that failed first.

| Bug | What | State |
|---|---|---|
| [R710](bugs/R710-withdrawal-sent-back.md) | One lying coordinator held up a withdrawal, and so its client's keys, for ever | fixed |
| [R711](bugs/R711-resealed-with-a-slip.md) | A file with a slip in its newest secret overwrote a sound key | fixed |
| [R712](bugs/R712-unused-newest-secret.md) | `accept` passed a newest secret that the ring's record contradicted | fixed |
| [R713](bugs/R713-true-cohort-not-found-again.md) | A lured client never found the true cohort, and a lured holder still believed the false one | fixed |
| [R714](bugs/R714-lured-peer-keeps-its-seat.md) | A lured peer keeps its place in the made-up cohort | fixed |
| [R715](bugs/R715-order-brings-in-a-forged-checkpoint.md) | An order's chain became a steward's trust | fixed |
| [R716](bugs/R716-written-off-keys-called-not-revoked.md) | "Not revoked after all" was false | fixed |

## What held

| Question | How it was tried | Result |
|---|---|---|
| Can a withdrawal split a transaction, or apply it twice? | Reading | No. It only raises a floor, a repeated yes is answered before any floor, and its result is evidence about no other body |
| Can others withdraw a write? | Reading | It needs the right to write that key's group. An unsigned one is a plain probe, and a replay raises no floor further |
| Can it take room without bound? | Reading | Its mark counts toward the 8 MiB of any refusal, and reaches at most 31 minutes ahead |
| Is a read after `outcome_unknown` final? | Four real peers frozen under a gateway's put, three times | The gateway's next read agreed with a later command's. The put applied each time, so the other outcome has only the simulator's tests |
| Do dated ids apply once? | Commands on that ring: a repeat, and dates of 0 and of both ends of 64 bits | Once, and three clear refusals |
| Can `vacant` hide a key? | 400 random histories of 60 steps, from rules 3 to 6, with upgrades and splits | No. `TestAScanShowsWhatGetsFindWhileAnAppComesAndGoes` keeps 24, and fails if the recount is ignored |
| Does `write-off` work as the manual says? | That ring with three peers killed. A live peer, a stranger, no key, a wrong arc, and a key twice | Sound answers. The arc recovered, and the written-off peer came back and said that it was revoked |
| Can removals that miss each other seat a removed steward? | Reading | No: her root key is revoked in every merge |
| Does R700 cost an honest ring anything? | Reading | Only where a path skips the anchor, which new clients cannot verify either. Running clients now lose such an arc too, until `--reanchor` |

A first liar for R710 answered from a network filter, and its answers never arrived. That test passed, and proved nothing.
A first fix for R713 went by the rules of the link before the gap, which the forger picks.

## Old tests that changed

The diffs show none beyond these.

| Tests | Verdict |
|---|---|
| Marks removed for R493, R359, R513, R533 and R516 | Stricter |
| `TestAWrongClockCostsOneAttempt`, `greedyPost`, `resendAndSleep`, and helpers that were only shared | As strict |
| `TestFullIsNotFinalWhileAnEarlyAttemptIsAbroad` | As strict for a drawn id. It no longer covers a named one |
| `TestACoordinatorThatWasBehindForAMomentStillFinishesIntents` | As strict. It still fails with the finisher taken out |
| `TestASoundOldFileIsServedWhileOtherArcsAreOut`, `TestJunkDoesNotShutAnOldFileOut` | They demand less service, and must: what they gave up is R359 itself |
| `TestASilentArcHoldsAThoroughCheckUp`, `TestASlipInTheNewestSecretDeletesNothingAsJunk` | Stricter, and as strict |
| The recovery tests that gained a `write-off`, and `TestAnInterruptedRecoveryCanBeFinishedOnceTheArcServesAgain` in its two forms | As strict |
| `TestAChangeOfCouncilThatAnotherOverrulesFails` | Stricter, with its new neighbour |
| ringstress's `revive` | As strict by reading. It was not run |

## The limits

| Limit | Is a fix impossible? |
|---|---|
| R67, invented ids | Yes, while arcs forget ids |
| R493, another client | Yes |
| R493, the next command or a restarted gateway | No. A client that ends could save its unsettled writes with its remembered peers. Only a crash would need a sync before each write |
| R640, a first call that still runs, or voters' clocks put back | Yes, while `full` leaves the id usable |
| R640, a ring under 18 minutes old | No. Its clients could ask for the time, as [the entry](withdrawals.md) says |
| R359, the four cases | Yes, but for one clause: a running client need not keep an empty app's verdict |
| R40, and a peer that has not heard of a removal | Yes |

The three cases that could be fixed have been since. A second reader of R715's fix found nothing.

## Leads that were not followed

- Two stewards who each sign alone, and put each other out, leave an empty council for good. Revocations merged so before too.
- One steward changes her admission key while another removes a third. The heads then disagree on her record, so she may lose her seat, with a warning.
- `write-off` takes no census, and accepts a running peer that was about to join. That peer may be a voter whom another arc needs.
- A revocation may now be signed past an unfinished recovery, with a higher serial. A client that has the revocation asks only for higher serials, so it may lack the recovery until the next checkpoint.
- An app with no room for a refusal's mark cannot withdraw, so its client's reads of those keys wait.
- A write that was dated by an arc far ahead cannot be withdrawn in its other arcs, so its keys there wait for that one.
