# K12: a peer left after it had signed that it was ready

**How it showed.** Invited peers ran `leave` just before the handoff that seated them. They listed no arc, so they were stopped, and the arc was left with 12 voters of 19.

**Cause.** A visit ended as soon as the offer no longer covered the arc, while voters went on trusting the last "ready".

**Fix.** A "ready" binds the peer for as long as an answer and a report last, 44 s. A restart binds it for as long, since it may just have said so. It is then seated and hands over as any voter does, or is let go.

**Test.** `node/invited_leavers_test.go`.

**Cost.** `leave` takes up to 44 s more for a learner. One that runs out of room still drops its copy at once: it stays up, and is replaced as unwilling.
