# J27: an arc waits for a newcomer's copy, though its old voters are back

**Fixed.** If an arc loses more voters while seated newcomers are still copying, it is out until a copy ends, though the voters that those replaced are back. Nothing is lost.

**Concerns** apps.

**Found by** the author of [seat first](../seat-first.md), in the simulator.

**Showed.** After two storms an arc waited up to 186 s. In its test seven voters lose two, whose seats go to newcomers with 1 Mbit/s. A third dies, the first two return, and the arc of 25 MB is out for 250 s.

**Cause.** That of [R914](R914-unseated-voters-end-no-outage.md), whose three fixes were each rejected. Here the newcomers live, so the outage ends by itself.

**Fix.** [No peer is seated without a copy](../one-rule-for-seats.md).

**Test.** `TestAnArcWaitsForNoCopyOnceTheVotersThatCopiersReplacedAreBack`, and at the default settings `TestAnArcServesAsSoonAsItsLostVotersAreBack`.
