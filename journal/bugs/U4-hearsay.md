# U4: a captured arc used up an app's room elsewhere

**How it showed.** Resolutions of attempts that the app never signed left marks for a century, at its charge.

**Cause.** The other arc's word was enough to store a floor, for any deadline, and an unsigned entry has no quota.

**Fix.** Under rules 5 a resolution marks only a deadline within a minute. An unsigned step stores a new mark only while the app has under 1 MiB of overhead, which is a quarter of what it may overdraw.

**Tests.** `TestACapturedArcCannotUseUpAnAppsRoomInAnother`.

**Cost.** For an app with more overhead, a vote that arrives after its resolution places an intent, which a finisher ends.
