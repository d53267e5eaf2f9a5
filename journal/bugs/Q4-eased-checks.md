# Q4: checks that had been eased, and a `settles` that asked for the wrong thing

**How it showed.** `no_false_blame` excused a barred honest peer that had copied any arc in the last 2 minutes, which hid S9. `settles` excused a late change of voters
after a slow copy, which the brief forbids, and demanded one of a slow newcomer.

**Fix.** The excuse for barred peers is gone. `settles` now fails every change of voters that comes over 60 s after churn, and names those for safety.
A nearer peer may lack a vote only as `docs/promises.md` lists under "Lulls".

| Case | Before | Now |
|---|---|---|
| a seat is filled late, after a slow copy | passed | fails, "for safety" |
| a live voter gives way late, after a slow copy | passed | fails |
| a nearer peer whose copy was late stands by | failed | passes |
| a nearer peer that was ready in time is passed over; a copy stalls, or begins after 60 s | failed | fails |
| a peer that shed the arc offers it again, and is not invited | failed, while inviting it failed `no_bouncing` | passes |

**Tests.** `TestANearerPeerWaitsOnlyIfItsCopyWasLate`, `TestALateChangeForSafetyFailsAndIsNamed` and `TestCohortChanges` plant each case in a record.
`TestTheCheckerCatchesPlantedBugs` plants a late change, a third change and a passed-over peer in the product.

**Left.** A quick copy that the product begins between 45 and 60 s passes as late. New data that forces a split does not start the clock again, so such a run fails.
`TestTheWindowNarrowsOnAFullUplink` still has only its eased limit, on the median.
