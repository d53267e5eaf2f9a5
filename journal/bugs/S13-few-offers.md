# S13: willing peers were not found where few had room

**How it showed.** One peer in eight offered an arc. Three dead voters stayed seated while six willing peers had no place.

**Cause.** Beyond the 42 peers nearest the centre, only voters at the cohort's edge knew a willing peer. Each invited it alone, and told nobody.

**Fix.** A voter whose invitation has started no copy after 5 s shares that peer's contact with the others.

**Test.** `simring/few_offers_test.go`.

**Left.** A willing peer that is no voter's neighbour, and is not among those 42, was [still not found](R27-far-willing-peer.md). That needs fewer than about one peer in fifty to offer.
