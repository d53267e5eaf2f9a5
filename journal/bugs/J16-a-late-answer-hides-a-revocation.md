# J16: a late answer could hide a revocation from a rekeyed client

**Found by** a reviewer, by reading.

**Showed.** In the simulator, voters' answers were held up while the app's old key was revoked. The client sealed its next write with the old secret.

**Cause.** The polls before each write carried no number, so an answer to one counted for the next.

**Fix.** Each has a number, which peers echo. It is required once the client knows that the arc runs rules 7.

**Test.** `TestALateAnswerHidesNoRevocation`.

**Cost.** 34 bytes in each answer.
