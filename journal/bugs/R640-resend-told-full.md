# R640: a resend was told `full`, and its first sending then applied

**Open.** A call can apply after its resend was told `full`, if it is held up for about a minute before it has heard from the ring, and none of its machine's clocks counts that time. A request that is held up on its way to a gateway is such a call.

**Concerns** saved data.

**Showed.** In the simulator, a write with a timeout of 30 s was held up and cancelled. Another client resent it with 5 s and got `full`. Room was freed, and the first arrived. A tester showed it on real peers with several tags in `If-Match`.

**Cause.** No arc remembers `full`. It bars only attempts that end no later than its own.

**Fix.** Before a client reports `full` or `too_large` for an id that it did not draw itself, it [withdraws](../withdrawals.md) the id's other sendings, up to 55 s ahead. The id stays usable. Three rules keep every earlier call within that reach:

| Case | Rule |
|---|---|
| The first call is still running | It [ends when it meets the withdrawal](KN5-full-and-then-applied.md) |
| It was cut off, or slept, until the withdrawal had lapsed | It dates no attempt over 55 s after its own start. That start is kept by the ring's time and never moves later, so it holds though both of the machine's clocks stop. All the writes of one call share it, as for a list in `If-Match` |
| The voters' clocks went back, so the sender counted on to a time that comes minutes later | It dates an attempt at most 20 s past a time that its arc has certified, and otherwise asks again |

**What is left, and why.** A call that has heard nothing sends and hears just what a new call would, made after the refusal. That one must apply, since the manual tells programs to free room and retry under the same id.
Only making `full` the id's outcome for good would stop both. It breaks those programs, and needs room in an arc that has none.
A reviewer holds that to be a price and no proof, so it is left to try: the refusal could hand back a new id for the retry.

**Tests.** `TestAWriteWhoseResendWasToldFullDoesNotApply`, `TestFullStopsAnEarlierSendingHoweverFastItsClock`, `TestFullStopsAnEarlierSendingThatWasAFirstContactInAYoungRing`,
`TestFullIsNeverToldOfANamedWriteWhoseEarlyAttemptApplies`, `TestAResendIsNotFullIfItsFirstSendingAppliesMeanwhile`, `TestACallThatIsCutOffForLongDoesNotApplyAfterItsResendWasToldFull`,
`TestACallWhoseClocksBothStopDoesNotApplyAfterItsResendWasToldFull`, `TestFullStopsASendingThatWasAheadOfClocksWhichWentBack` and `TestACallsSecondWriteDoesNotApplyAfterItsResendWasToldFull`.
`TestACallThatStopsBeforeItHasHeardItsArcDoesNotApplyAfterItsResendWasToldFull` is marked.

**Cost.** One more block for such refusals, and before such a write's first loan. A write that may be a resend takes one more block if its client has not heard the arc for 20 s.
It ends, retryably, after 50 s, and so also if the arc's time jumps by that much under it, as when a coordinator with a slow clock is put right. A withdrawal could have come and lapsed within that jump.
For that reason the first sending in `TestAResendWithinTheHourAppliesOnce` now says that it is the first.

**What failed.** At first the start was also taken from the sender's own clock, in a ring so young that it had not asked. A slow clock then ended every such write, as a tester of this fix found (FM3): `TestANamedWriteFromASlowClockIsServedInAYoungRing`.
