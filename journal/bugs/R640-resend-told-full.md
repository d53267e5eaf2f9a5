# R640: a resend was told `full`, and its first sending then applied

**Open.** A call can apply after its resend was told `full`, if its machine stops both clocks for about a minute or more, or the voters' clocks go back. So can a write with several tags in `If-Match` that is held up for that long.

**Concerns** saved data.

Shorter cases are fixed. Before a client reports `full` or `too_large` for an id that it did not draw itself, it [withdraws](../withdrawals.md) the id's other sendings. The id stays usable.

A first call that is still running [ends when it meets the withdrawal](KN5-full-and-then-applied.md). One that was cut off, or slept, until the withdrawal had lapsed used to apply. Now a call whose id others may send dates no attempt
over 55 s after its own start, which any later withdrawal covers. So it ends after 50 s, retryably, whatever its timeout. `TestACallThatIsCutOffForLongDoesNotApplyAfterItsResendWasToldFull` and `TestACallThatSleepsDoesNotApplyAfterItsResendWasToldFull` show that.

**What is left.** A machine that stops both clocks does not know its call's age: `TestACallWhoseClocksBothStopDoesNotApplyAfterItsResendWasToldFull`, marked. A held-up attempt can also apply if its sender was over 25 s ahead of the ring, because the voters' clocks were put back.

The gateway makes a new call for each tag in `If-Match`, so the age starts again. A tester showed that on real peers, and it has no test of its own.

**What failed.** Ending the call when the ring's time jumps also ends it at each change to a coordinator with a faster clock, which `TestAResendWithinTheHourAppliesOnce` showed.
Arcs could instead keep a withdrawal for half an hour, and refuse the attempts that were born before it. That was not built.
ahead of the ring with no way to know, because the voters' clocks were put back. Stopping those takes a long memory of refusals, in an arc that has no room.

**Showed.** In the simulator, a write with a timeout of 30 s was held up and cancelled. Another client resent it with 5 s and got `full`. Room was freed, and the first arrived.

**Cause.** No arc remembers `full`. It bars only attempts that end no later than its own.

**Tests.** `TestAWriteWhoseResendWasToldFullDoesNotApply`, `TestFullStopsAnEarlierSendingHoweverFastItsClock`, `TestFullStopsAnEarlierSendingThatWasAFirstContactInAYoungRing`,
`TestFullIsNeverToldOfANamedWriteWhoseEarlyAttemptApplies` and `TestAResendIsNotFullIfItsFirstSendingAppliesMeanwhile`.

**Cost.** One more block for such refusals, and before such a write's first loan. A write after a sleep of over 20 s first asks its arc for the time, which only a sleep of 18 minutes used to cause. So does a first contact once a ring is 20 s old, and not 18 minutes.
