# R67: a resend could apply twice if both of its machine's clocks stopped

**Open.** A resend under an id that the app invented can apply twice if a machine with a fast clock sleeps for hours in mid-call. Ids from `NewRequestID` are safe.

**Concerns** saved data.

Every id that a client, a command or a gateway draws now [carries its date](../dated-ids.md), and applies once whatever the clocks do.
`TestAResendWithADatedIDAppliesOnceIfBothClocksStop`, `TestADatedIDAppliesOnceWheneverItIsSent`, `TestTheIDThatAnErrorGivesNeverAppliesTwice` and `TestEveryIDThatIsDrawnCarriesItsDate` test that.

An id such as `invoice 17` has no date, so an arc that has forgotten it cannot tell it from a new one. The fix that is left to try is for arcs to keep such ids for good, against the app's quota.

The rest of this file is about such ids. It is what was left of [R66](R66-both-clocks-stop.md).

**How it showed.** A resend was made after half an hour, its machine at once stopped both clocks for three hours, and the write applied again. That took a client that had never
had a result from the arc, or whose slow clock had been put right since.

**Cause.** A client took whatever its first result showed as its clock's error, and went on believing that error after the clock had been put forward.

**Fix.** All by which the voters' clocks are ahead of the host's wall clock counts towards a call's age, unless a result from before the call showed as much, counted on by the monotonic clock alone (`noteJump`).
So the call is tied to the wall clock that was read when it was made. A call that drew its own id is exempt, and the public client now says when it did (`DoFirst`). It never had.

An arc whose leap has settled would have refused every command that names its id for as long as it stood. So under rules 5 it answers a probe with its voters' clocks, [which they check](R62-arc-ahead-forgets-nothing.md).

**Tests.** `TestAResendByANewClientAppliesOnceIfBothClocksStop` and `TestAResendAppliesOnceIfAClockIsPutRightAndThenBothStop` failed before. `TestOnlyASlowClockPaysForASleep` pins the cost.
`TestClocksThatWereAheadForHoursLeaveNothingBroken` now also has new clients that name their ids.

**Cost.** While a machine's clock is over 18 minutes behind the voters', a write with the app's own id ends `unavailable` once for each arc, and once again after each sleep. So it does in an arc that stands far ahead under rules 4.
A command is a new client each time, and so always failed: [R210](R210-commands-with-a-slow-clock.md).

**What is left.** The clock is fast when the call is made, the client has no result from the arc that shows it, and both clocks then stop before the first one comes. The sleep is underrated by what the clock was ahead, and the rules have about 13 minutes to spare.

No fix exists while ids are forgotten and carry no date. Take a machine that is three hours fast, resends within the hour, and stops for three hours. Take another with a true clock, which makes the same call three hours later, with an id that was never used.
Both read the same clocks and get the same messages, and the arc holds the same state, since it has forgotten the first id. The second must be served, or no command could name an id.
Learning the ring's time first does not help: the machine can stop before that answer too. Refusing every client's first call only moves the resend to the app's retry, which comes after the sleep.
`TestAResendByANewClientAppliesOnceIfItsClockIsFastAndBothStop` stays marked.

Asking for proof that the id is still remembered does not help either. In that history the resend is its client's first attempt, and a new id is not remembered any more than a forgotten one.

**An arc that was ahead when last heard.** Its leap looked like a slow clock, and once its true time had passed the leap, that hid any sleep up to the leap's length. A result now counts for nothing if the voters' clocks
have not kept up with it. `TestAResendAppliesOnceIfALeapWasUndoneLongAgoAndBothClocksStop` failed before. What is left is a sleep that is within about 20 minutes of the leap's length, which puts the voters just where a slow clock would have them:
`TestAResendAppliesOnceIfASleepIsAsLongAsALeapThatWasUndone`, marked. Probes that always showed the arc's era would catch some of those, but not a leap that settled, which begins no era. That was not built.
