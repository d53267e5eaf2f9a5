# R640: a resend was told `full`, and its first sending then applied

**Open.** A call with a timeout of over 25 s that is cut off for that long can apply after its resend was told `full`.

**Concerns** saved data.

Shorter cases are fixed. Before a client reports `full` or `too_large` for an id that it did not draw itself, it [withdraws](../withdrawals.md) the id's other sendings. The id stays usable.

**What is left.** A first call that is still running [ends when it meets the withdrawal](KN5-full-and-then-applied.md). It can still apply if it has a timeout of over 25 s, and is cut off for that long: `TestACallThatIsCutOffForLongDoesNotApplyAfterItsResendWasToldFull`, marked. So can a held-up attempt whose sender was over 25 s
ahead of the ring with no way to know, because the voters' clocks were put back. Stopping those takes a long memory of refusals, in an arc that has no room.

**Showed.** In the simulator, a write with a timeout of 30 s was held up and cancelled. Another client resent it with 5 s and got `full`. Room was freed, and the first arrived.

**Cause.** No arc remembers `full`. It bars only attempts that end no later than its own.

**Tests.** `TestAWriteWhoseResendWasToldFullDoesNotApply`, `TestFullStopsAnEarlierSendingHoweverFastItsClock`, `TestFullStopsAnEarlierSendingThatWasAFirstContactInAYoungRing`,
`TestFullIsNeverToldOfANamedWriteWhoseEarlyAttemptApplies` and `TestAResendIsNotFullIfItsFirstSendingAppliesMeanwhile`.

**Cost.** One more block for such refusals, and before such a write's first loan. A write after a sleep of over 20 s first asks its arc for the time, which only a sleep of 18 minutes used to cause. So does a first contact once a ring is 20 s old, and not 18 minutes.
