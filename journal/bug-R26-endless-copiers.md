# R26: strangers that never finish a copy hold up a seat

**Open.** If an arc has no standby, and the nearest strangers all say that they are copying, a dead voter stays seated until their time is up: a minute, and a second for each 100 KiB.
Six of them made it 98 s in an arc of 1 MiB.

**Cause.** A voter cannot tell such a peer from an honest one on a slow link. Passing it over sooner would give liars, who are always ready, the seats of slow peers. No fix was tried.

**Test.** `TestStrangersThatNeverFinishACopyDoNotHoldUpASeat`.
