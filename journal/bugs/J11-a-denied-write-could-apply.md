# J11: a member's `denied` write could apply when its grant returned

**Fixed.** A review suspected it, and a test of one arc showed it. It takes a late copy of the attempt, and a new grant before its deadline under the same secret.

**Cause.** An arc stores nothing for a pass with no grant, so that denial barred nothing.

**Fix.** Under rules 7 the arc keeps the latest deadline of all such writes, up to a minute ahead. A new grant bars its member's attempts up to that.

**Tests.** `TestAWriteThatWasDeniedDoesNotApplyWhenTheGrantReturns`.

**Cost.** Just after a denial in the arc, a new member's first write may need a second attempt.
