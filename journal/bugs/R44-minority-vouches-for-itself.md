# R44: a minority behind a cut kept its own seats from lapsing

**Showed.** Four voters of seven ran behind a cut for 13 hours, and the arc was recovered from two others. The seventh started beside the four,
and the five served an old value. [K14](K14-old-cohort-returns.md)'s fix should have stopped them.

**Cause.** Seats lapse one at a time. Each voter that lapsed heard from half a super-majority that had not yet, took its seat again and made a new stamp.

**Fix.** Their word counts only if a super-majority of voters is there, lapsed ones included, so the new stamp is true. A lapsed voter also
probes afresh every ten minutes, since answers used to add up for as long as it ran.

**Test.** `TestAMinorityCannotKeepItsOwnSeatsFromLapsing`.

**Cost.** A voter that returns to an arc which is out stays lapsed until a super-majority is back. It could have done nothing before then.

**Left.** Liars and wiped voters count as being there.
