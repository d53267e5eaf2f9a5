# R45: a voter that woke for a moment noted that its arc was working

**Showed.** Five voters of seven slept for 13 hours, but for two seconds each after 7. The arc was recovered without them. They woke behind a cut, and served an old value.

**Cause.** On waking, each still believed that the others were up, and stamped its disk. A phone that dozes would never have [lapsed](K14-old-cohort-returns.md).

**Fix.** After a break of over a minute, a peer does not go by who it thinks is up until it has run for a minute. Meanwhile it makes no stamp, and an old one lapses its seat.

**Test.** `TestABriefWakingDoesNotPutOffALapse`.

**Cost.** A voter that never runs for a minute at a time asks the others for their word every 12 hours.
