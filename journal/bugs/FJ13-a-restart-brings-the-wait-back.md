# FJ13: a restart just after an accepted outage brought the wait back

**Found by** a tester of [FJ3](FJ3-accepted-outage-erases-doubt.md)'s fix, which caused it.

**Showed.** Voters that were restarted within 30 s of `checkpoint --accept-outage` waited again, and needed another.

**Cause.** A voter's doubt of its disk ended only at the first upkeep after it had caught up.

**Fix.** It ends as soon as the voter has caught up.

**Test.** `TestAnAcceptedOutageOutlastsARestartOnceTheArcHasServed`.
