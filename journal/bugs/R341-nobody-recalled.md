# R341: `settles` excused a peer that had shed an arc, even when a loss called it back

**How it showed.** The author of the stricter check found it. When a voter retired, or four died at once, farther standbys took the seats, and nearer peers that had shed the arc and had room again got no copy.

**Cause.** They were invited only while a lost voter was still seated, and those changes come within seconds. The check excused such a peer for ever.

**Fix.** A loss counts for 53 s, whoever has taken the seat. A peer that gave up a copy before any byte had come has not shed the arc. In the checks:

- `settles` excuses such a peer only if it had some of the arc, and only while every voter that the lull began without has been matched by a return.
- `no_bouncing` no longer excuses a return because the peer had been away shortly before it withdrew its offer.

**Why some excuse stays.** A peer that shed an arc must offer again once it has room. If it then had to stand by, it would need a copy with no loss to call for it,
which is the bounce that [Q2](Q2-budgets-bounce.md) was. No product can do all three. The lab does not demand a return for a lost standby, or for a voter that was replaced before churn stopped.

**Tests.** `TestEachLostVoterRecallsOnePeerThatShedTheArc`, `TestAPeerThatShedAnArcIsExcusedOnlyUntilAVoterIsLost` and `TestAReturnIsABounceThoughThePeerWasAwayBeforeItShedTheArc`.

**Cost.** A voter that retires can cause a copy and a second change, where a standby alone used to do.
