# S16: a lying coordinator had honest voters barred by feeding them slowly

**Showed.** The liar sent five voters no proposals, and true blocks more slowly than they were made, each time with `More` set. Within 70 s all five were barred. The same drip held every standby back.

**Cause.** Any progress with `More` asked the same source again, and while it waited the fetcher asked nobody else, not even a witness that had summoned it.

**Fix.** A source's turn lasts 3 s, and then the next voter is asked. A liar could end and begin its runs to suit itself, so two rules do not depend on them:
a summoned voter asks the summoner, and the regular comparison asks a voter even during a wait, if the holder has chosen none for 10 s.

**Tests.** `TestACoordinatorCannotHaveHonestVotersBarred`, `TestACoordinatorCannotHoldEveryStandbyBack`, `TestASourceThatAlwaysHasMoreGetsOnlyATurn`.

**Cost.** A long catch-up loses one timeout for each silent voter whose turn comes.

**Not taken.** Changing source when the gap to the highest certificate is not closing. A starved holder sees only the liar's certificates, so it knows of no gap.
