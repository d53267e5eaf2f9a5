# R332: a write got `full` while its lenders were out

**How it showed.** A tester of the clients paused ten peers of a `dev` ring, so that only the key's own arc served. At 1.8 MB of an 8 MB quota, a put got the final error `full`. It was saved once the peers were back.

**Cause.** A lender that did not answer, or a loan that timed out, counted as one with nothing to lend.

**Fix.** A search notes any ask or loan that had no outcome, and any lender that is counting afresh. If it then gains nothing, the write is `unavailable`.
At a timeout, `full` also needs the first 32 requests to have ended, so quick refusals do not speak for arcs that have yet to answer.

**Tests.** `TestSilentLendersAreNotTakenForAFullQuota` failed before. `TestADeviceOfOneGroupBorrowsPastAnArcThatIsOut` used to end on this false `full`, and now wants `unavailable` there.

**Cost.** An app that has truly used its quota gets `unavailable`, and not `full`, while an arc that it asks is out or keeps silent.
