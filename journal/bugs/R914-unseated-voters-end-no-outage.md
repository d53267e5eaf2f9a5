# R914: voters that copiers replaced end no outage (also KN16)

**Open.** If an arc's seated newcomers are lost in a second storm, with enough other voters, it stays out until the stewards recover it, though the voters that they replaced are back.

**Concerns** apps.

**How it showed.** One simulated arc loses its standbys and four voters, and 80 s later three more voters and every peer that was copying. The first group returns. At f3b3159 the arc served within 16 s, since slow copies had left those four their seats. It now has 12 voters of 19.
A tester of old suspicions showed the same on seven real voters: six of the first seven ran, and the arc still refused after 90 s.

**Why it stays.** A cohort that is final within the minute cannot also keep the old seats. Arcs whose copies end within that minute have always behaved so.
More than f of the cohort in office are dead, so letting the returned voters count needs new rules and a model of two overlapping cohorts. That was not tried.

**Test.** `TestAnArcServesOnceTheVotersThatCopiersReplacedAreBack`, marked. `TestVotersThatCopiersReplacedAreNoHelpOnceThoseDie` shows that a recovery keeps the saved write.
