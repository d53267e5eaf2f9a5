# R914: voters that copiers replaced end no outage (also KN16)

**Fixed.** If an arc's seated newcomers are lost in a second storm, with enough other voters, it stays out until the stewards recover it, though the voters that they replaced are back.

**Concerns** apps.

**How it showed.** One simulated arc loses its standbys and four voters, and 80 s later three more voters and every peer that was copying. The first group returns. At f3b3159 the arc served within 16 s, since slow copies had left those four their seats. It now has 12 voters of 19.
A tester of old suspicions showed the same on seven real voters: six of the first seven ran, and the arc still refused after 90 s.

**Why it stayed.** A cohort that is final within the minute cannot also keep the old seats. Arcs whose copies end within that minute have always behaved so.
More than f of the cohort in office are dead, so letting the returned voters count needs new rules. Three were worked out, and none was built.

| Rule | What it breaks |
|---|---|
| Keep the old seats until the copies end | The minute. And if three more voters die and nobody returns, the arc is out for good, where it now serves once a copy ends |
| Let either key sign for such a seat | Safety. Each such seat can sign two ways, as a liar does. With 4 of 19, two super-majorities share only 3 other voters |
| The same, and also need 11 of the other 15, or 4 of the other 5 | It is safe, and would end both outages. But clients and peers of version 0.4 check certificates by the voters' keys, so they would refuse that arc's lineage |

**Fix.** [No peer is seated without a copy](../one-rule-for-seats.md).

**Test.** `TestAnArcServesOnceTheVotersThatCopiersReplacedAreBack`, and at the default settings `TestAnArcServesAsSoonAsItsLostVotersAreBack`.

**On real processes** it showed in 4 runs of the 4 that came as far as the second storm. The tester's script often does not, since its newcomers are not seated within 90 s.
A newcomer offers to take a seat only while its copy gains, and only whole pieces count. At 1 Mbit/s its first value of 1 MB came after 45 to 60 s, and the seats changed after 60 and 80. With values of 100 kB both were seated within 30 s, in 3 runs of 3.
