# R912: an arc that is out waits behind copies that cannot help it

**Fixed.** After two storms, an arc that needed its seated newcomers could stay out for ten minutes, where their copies needed three.

**Concerns** apps.

**How it showed.** One simulated arc of 100 MB, among 36 peers with uplinks of 3 Mbit/s, 20 of them behind NAT. The standbys and five voters go, newcomers are seated, six more voters go, and the first group returns.
The arc served after 11 minutes, and at f3b3159 after 16 s. Two of 18 such histories took about that long.

**Cause.** The two seated newcomers behind NAT had half of their copies after six minutes. Five learners, which cannot vote, had taken 430 MB by then.
They fetched only from the few public voters that were left, and shared those uplinks with the learners.

**Fix.** A copy that a seat waits for also fetches through relays, whenever its direct holders are busy. The two histories now serve after 136 and 206 s. Having the learners yield as well gained nothing.

**Limit.** An arc that loses its super-majority while newcomers are copying waits for those copies, even if the voters that they replaced come back.

**Test.** `TestAnArcThatIsOutGetsItsVotersCopiesBeforeItsLearners`.
