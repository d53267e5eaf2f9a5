# R67: a resend could apply twice if both of its machine's clocks stopped

**Fixed.** Arcs now [keep an invented id for good](../invented-ids.md). Ids that a client draws [carry their dates](../dated-ids.md), and were safe already.

**Found by** the author of [R66](R66-both-clocks-stop.md)'s fix.

**Showed.** A resend of `invoice 17` was made after half an hour, its machine at once stopped both clocks for three hours, and the write applied again.

**Cause.** An arc that had forgotten the id could not tell it from a new one.

**What failed.** Three fixes judged the call's age by the resender's clocks. None can. A machine that is three hours fast and stops for three hours reads the same clocks, and gets the same messages, as a true one that sends a new id three hours later.
Even where the guard saw the sleep, it gave a retryable error, and the app's retry was the second application.

**Fix.** The client flags each attempt under an invented id. When an arc of rules 7 drops that request's outcome, it leaves a record that refuses the id with `ErrIDExpired`. The guard is skipped there, which ends [R176](R176-new-client-far-behind.md) and [R210](R210-commands-with-a-slow-clock.md).
It still serves arcs of rules 6. An id that was first sent to one of those, or by a client of 0.4, is forgotten as before.

**Tests.** `TestAResendByANewClientAppliesOnceIfItsClockIsFastAndBothStop`, `TestAResendAppliesOnceIfASleepIsAsLongAsALeapThatWasUndone`, `TestAnInventedIDAppliesOnceHoursLaterWhateverTheClock` and `internal/txn/used_ids_test.go`.

**Cost.** 44 bytes for good at each position, against the quota and a member's budget, and one more read for each. An id can never be reused, even after a failed check.
