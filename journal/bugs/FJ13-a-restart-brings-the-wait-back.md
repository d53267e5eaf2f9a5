# FJ13: a restart just after an accepted outage brings the wait back

**Open.** If an arc's voters are restarted within 30 s of `checkpoint --accept-outage`, they wait again, and need another. Nothing is lost.

**Concerns** stewards.

**Found by** a tester of [FJ3](FJ3-accepted-outage-erases-doubt.md)'s fix, which caused it.

**Cause.** A voter's doubt of its disk ends only at the first upkeep after it has caught up.

**To try.** End it as soon as the voter has caught up.

**Test.** `TestAnAcceptedOutageOutlastsARestartOnceTheArcHasServed`, marked.
