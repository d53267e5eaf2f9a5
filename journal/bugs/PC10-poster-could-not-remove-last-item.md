# PC10: over Redis, a poster could not remove its own item if that was the list's last

**Fixed.** A tester who checked a record against the promises sent `LREM` with the pass of a member who may only post, and got `DENIED`.

The gateway deletes a list that it empties, since Redis has no empty ones, and a poster may not delete. If that is denied, it now sends the removals alone. That costs such a member one more trip.
A draft's push replaces an empty list only if that has an expiry, so the poster can refill it.

`TestAMemberWhoMayNotDeleteAListCanEmptyAndRefillIt` shows it.
