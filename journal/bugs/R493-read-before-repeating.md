# R493: the manual's remedy for an unknown outcome applied a write twice

**Found by** a tester of the clients, on real peers.

**Showed.** A gateway's uplink was down for one timeout of 2 s, and `INCRBY c 100` got `OUTCOME_UNKNOWN`. `GET c` then gave 0, so the client repeated it, as the manual said. The first sending arrived too, and the counter ended at 200.
`Update` had the same advice. The history was linearizable, and a resend under the same request id applies once.

**Cause.** An attempt is dated at least 5 s ahead, to allow for clocks, so it can outlive its call. The advice took it for dead.

**Open.** The advice now says to wait a minute, and gives a guard that needs no wait. That is no fix, so `TestAReadShowsWhatBecameOfAWriteOfUnknownOutcome` is marked. Its control, with the wait, passes.
A tester of that advice showed that the minute must be one in which the arc serves: a block that was proposed in time commits whenever a super-majority is back. The guard held through the same outage.

**Why no fix was built.** These were weighed by reading only.

- A client that cannot reach the arc cannot recall what it sent. Only the arc's time ends the attempt, and the client's clock may be ahead of that.
- Holding the error until then breaks the promise that a call ends by its timeout, in just the case that it is for.
- A gateway could hold back its own reads of the key, but not another gateway's.
