# R260: a search that found a peer late changed sound voters

**How it showed.** An arc in a ring of 200 had six voters that accept connections. A seventh such peer joined at the far side. Minutes later, with no churn, it took a sound voter's seat.

**Cause.** [R27](R27-far-willing-peer.md)'s search runs once in 15 minutes. The overlay dates a peer from when it found it, and voters took that date for the peer's arrival, and so for churn.

**Fix.** A peer that is over 48 peers from the arc's centre and from every voter gets no date from the overlay. It stands by, and can fill a vacant seat as before.

**Test.** `TestASearchThatFindsAPeerLateIsNoChurn`.

**Cost.** Such a peer has no vote until the next churn, like [a slow newcomer](R170-slow-newcomer-has-no-vote.md), even if a search finds it at once.
The 48 rests on the estimate of the ring's size, so a peer near that edge can be judged either way.

**Rejected.** Ignoring arrivals only while a voter searches. Voters search at different times, and tell each other what they find.
