# R731: after `sudo ringcohort peer --moved`, no later move on that machine counted

**Fixed.** It was never released. The peer said that its last start had the flag too, though the service had run without it since, and started as one that has lost its vote history.

**Cause.** The note outside the home was root's, and the service's user could not see or remove it.

**Fix.** Each use of the flag has a note with its own words. A start without the flag keeps the home's as `moved.ended`, and a note outside with those words counts for nothing.

**Tests.** `TestMovedCountsAgainAfterAnotherUserHasStartedWithoutIt`.
