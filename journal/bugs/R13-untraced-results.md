# R13: a former voter could refuse a true cohort's results

**How it showed.** A true path can go round a seat, by voters that had left and came back. With [Y4](Y4-borrowed-signature.md)'s fix, whoever last voted there could then not check that arc's results. In its other arcs it refused every entry and block that cited them, until a checkpoint came.

These are the seats, of 1,400 epochs with no checkpoint, from which the final path could not be traced. Signers were random, and no fellow voter was asked.

| Voters | Changes in an epoch | No newcomer is a recent leaver | Half are | 90% are |
|--:|--:|--:|--:|--:|
| 19 | 1 to 3 | 0 | 0 to 11 | 0 |
| 7 | 1 | 0 | 69 | 2 |
| 4 | 1 | | 133 | 25 |

**Cause.** The directory dropped such a cohort, though only signing for it or naming it is unsafe.

**Fix.** It keeps the cohort as untraced. `Get` finds it, so its results count, as they do for any peer that never voted there. `At` does not, so the peer neither joins it nor names it. A later path through the seat, or its fellow voters' word, still traces it.

**Test.** `TestAFormerVoterStillChecksTheResultsOfACohortThatItCannotTrace`.

**Cost.** Such a peer checks a link again for each message that carries one. It still stays out of that arc, and cannot send to it, so other voters finish the intents that wait on it.

**What failed.** Nothing else was tried.
