# FS1: after a late answer and an outage, a write under an app's own id fails in a healthy ring

**Fixed:** the rule that caused it went with [R640](R640-resend-told-full.md), and its test has no mark. If a client or gateway hears an answer a minute late, and then cannot reach that arc for 20 s, its next write there under an app's own request id can fail at once, however much later it comes. A gateway gives 504. Nothing is lost.

**Concerns** apps.

**Found by** a tester of [FP3](FP3-a-late-answer-fails-the-next-write.md)'s fix, on real processes, 10 times of 10.

**Showed.** Paused gateways woke, and were then cut off for 30 s, or their arc was out. 30 s after that a PUT got 504, even after a served get. With a cut of 10 s it was served.

**Cause.** FP3's. `refreshClock` gives up after 20 s, and nothing asks again.

**Test.** `TestANamedWriteIsServedAfterALateAnswerAndAnOutage`, marked. It passes with an outage of 10 s.

**No fix was tried.**

| To try | Mind |
|---|---|
| Ask again every 20 s until the arc answers | It needs one such question for each arc, and not for each late answer. An idle phone would call a dead arc for good. A write just after the outage would still fail |
| Mark the reading as late, and have the next such write ask for the time first | That must not hide a stop during the call: see [R640](R640-resend-told-full.md) |
