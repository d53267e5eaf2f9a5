# R912: an arc that is out waits behind copies that cannot help it

**Open.** After two storms, an arc that needs its seated newcomers can stay out for ten minutes, though the first storm's voters are back. It served again in seconds when it seated nobody without a copy.

**Concerns** apps.

**How it showed.** One simulated arc of 100 MB, among 36 peers with uplinks of 3 Mbit/s, 20 of them behind NAT. The standbys and five voters go, newcomers are seated, six more voters go, and the first group returns.
The arc served after 11 minutes, and at f3b3159 after 16 s. Two of 18 such histories took about that long.

**Cause.** The two seated newcomers behind NAT had half of their copies after six minutes. Five learners, which cannot vote, had taken 430 MB by then.

**Test.** `TestAnArcThatIsOutGetsItsVotersCopiesBeforeItsLearners`.
