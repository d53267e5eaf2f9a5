# R493: a read missed a write of unknown outcome, which then applied

**Fixed.** A client now [withdraws](../withdrawals.md) such a write before it next reads, lists, scans, pins or writes one of its keys. That covers cancelled calls, and every attempt of the call. The next command, or a gateway that was stopped and started, does so too, [even after a crash](KN3-a-crash-forgot-a-write.md).

**Limit.** Another client knows nothing of the write, and nor does the arc until it arrives. So its read can miss a write that lands later. The same holds
where nothing can be remembered, and for a device whose card may not write those keys. Resend under the request id, or wait until the arc has been serving for a minute.

**Showed.** On real peers, a gateway's uplink was down for one timeout of 2 s, and `INCRBY c 100` got `OUTCOME_UNKNOWN`. `GET c` then gave 0, so the client repeated it, as the manual said. The first sending arrived too, and the counter ended at 200.

**Cause.** An attempt is dated at least 5 s ahead, to allow for clocks, so it can outlive its call. A block that was proposed in time commits whenever a super-majority is back.

**Tests.** `TestAReadShowsWhatBecameOfAWriteOfUnknownOutcome`, `TestListingsScansAndPinsShowWhatBecameOfAWrite`, `TestAWriteOfUnknownOutcomeDoesNotOvertakeItsClientsNext`,
`TestSettlingCoversAnEarlierAttemptWithALaterDeadline`, `TestACancelledWriteIsSettledToo`, `TestSettlingNeedsOnlyTheKeysOwnArc`, `TestTheNextRunsReadShowsWhatBecameOfAWriteOfUnknownOutcome`,
`TestARestartedClientSettlesWhatTheLastLeft` and `TestNoUnsettledWriteIsForgottenAndFewAreKept`.

**Cost.** The first use of such a key waits for one block, and is `unavailable` while its arc commits none.
