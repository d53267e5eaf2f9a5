# R540: an arc stops if its last voters that accept connections die within one grace

**Fixed.** If an arc had few voters that accept connections, and they all died within about 30 s, it stopped until one returned or it was recovered, though other such peers were ready to take their seats.

**Concerns** stewards.

**How it showed.** In a sweep, `audit-members` with seed 50011 broke `settles`, `serves` and `no_stuck_keys`. An arc of seven voters lost its last two public ones, 25 s apart.
Three public peers had current copies, but nobody could coordinate the handoff that would seat them.

**Cause.** Only a public voter could coordinate, since two peers behind NAT could not reach each other.

**Tried first.** Cutting the grace short when few public voters are left. It passed that seed, but one slow restart could then change a cohort, and it was no help if the last ones died together.

**Fix.** [The relay](../relay.md). Where f voters or fewer are public, others make up f + 1 that may coordinate. So one of them lives whenever a super-majority does.

**Tests.** `TestAnArcOutlivesItsLastPublicVotersIfSuccessorsAreReady`, which was marked, and `TestAnArcWhoseVotersAreAllBehindNATServes`.
