# FP3: after one late answer, the next write under an app's own id fails in a healthy ring

**Open.** If a client or gateway hears an answer a minute late, as after a pause, its next write to that arc under an app's own request id can fail at once. A gateway gives 504. The retry is served, and nothing is lost.

**Concerns** apps.

**Found by** a tester of a fix for [R640](R640-resend-told-full.md), which caused it, on real processes.

**Shows.** Ten seconds after a paused gateway had woken, with every clock right, a PUT with a new `Idempotency-Key` got 504, 8 times of 8. After an outage of a minute it was 1 of 4.

**Cause.** `noteStart` counts on from the last result's time, as of when it was heard. So the next call looks a minute old.

**To try.** Keeping an earlier, higher reading might spare the retry. It was not tried, and must not hide a stop once the voters' clocks have gone back.
Counting from when the request was sent would hide a stop of that length.

**Test.** `TestANamedWriteIsServedAfterAnAnswerWasHeardLate` is marked. Its first case, with no pause, is served.
