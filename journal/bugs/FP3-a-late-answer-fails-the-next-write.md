# FP3: just after a late answer, a write under an app's own id fails in a healthy ring

**Fixed:** the rule that caused it went with [R640](R640-resend-told-full.md), and its test has no mark. If a client or gateway hears an answer a minute late, as after a pause, it asks that arc for the time. A write under an app's own request id that begins before the reply can fail at once. A gateway gives 504. The retry is served, and nothing is lost.

**Concerns** apps.

**Found by** a tester of a fix for [R640](R640-resend-told-full.md), which caused it, on real processes.

**Showed.** Ten seconds after a paused gateway had woken, with every clock right, a PUT with a new `Idempotency-Key` got 504, 8 times of 8. After an outage of a minute it was 1 of 4.

**Cause.** `noteStart` counts on from the last result's time, as of when it was heard. So the next call looked a minute old, however much later it came.

**Fix, in part.** The client asks again if an answer took over 20 s and its time is over 20 s behind what was expected. The rule that dates a call is unchanged.
The tester's script then had 4 of 4 served after the pause, and 4 of 4 after the outage.

**What is left.** A program that writes again as soon as the late answer comes, or a request that reaches a waking gateway. Also an arc that does not reply within 20 s: [FS1](FS1-an-outage-after-a-late-answer.md).

| Attempt | Why it fails |
|---|---|
| Keep the earlier, higher reading | Built. It serves those writes too. But a slow answer from voters whose clocks went back looks just like a late one. The higher reading then hides a stop, and a write applied after its resend was told `full` |
| Count from when the request was sent | On paper. It hides a stop of that length |
| Hold the late outcome until the time is known | On paper. A saved write could then miss its timeout, and other calls would still fail |

**Tests.** `TestANamedWriteIsServedAfterAnAnswerWasHeardLate` and `TestANamedWriteIsServedAfterAClientsFirstAnswerWasHeardLate` fail without the fix.
`TestACallThatStopsAfterASlowAnswerFromClocksThatWentBackDoesNotApplyAfterItsResendWasToldFull` refutes the first attempt. `TestANamedWriteIsServedJustAfterAnAnswerWasHeardLate` is marked.

**Cost.** One unsigned entry for each such answer. No call waits for it.
