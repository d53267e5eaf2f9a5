# R46: `checkpoint` waited for a silent arc by the wall clock

**Showed.** With the clock that ringstress sets, three weeks ahead, `checkpoint --accept-outage --timeout 3s` was still waiting after four minutes.
A real clock that is set back during the command would lengthen the wait as much.

**Cause.** The survey kept the time of the last answer as a Unix time, which has no monotonic reading.

**Fix.** It keeps the time since the survey began.

**Test.** `TestAClockThatIsSetBackLengthensNoSurvey` builds the survey with a `time.Since` whose wall clock is an hour behind. Without the fix it waits until the test's deadline.
The run under ringstress was not repeated.

**Cost.** None.
