# R264: a voter that accepts connections is not relieved, though phones have room

**Open.** A voter that no longer offers an arc keeps its seat if that is one of the f + 1 kept for peers that accept connections, and no other such peer offers the arc.
It goes on storing beyond its offer, and its `status` warns. If it runs out of room it counts against f. `phones` at 100 peers has many such arcs.

**Why it stays.** Seating a phone would leave as few as 4 voters that accept connections for good, and four liars could then stop the arc. See [R171](bug-R171-public-seat-nobody-can-take.md).

**The check.** With R171, `settles` began to accept this. But a peer is to hand data over when its offer changes, and the product does seat a phone when the voter is dead or its successor slow.
So the check was right, and fails again. It names the case, and only for an arc with no other failure.

**Tests.** `TestAPublicVoterThatWithdrawsIsRelievedWhilePhonesHaveRoom` shows it. `TestAVoterKeptForAcceptingConnectionsStillBreaksThePromise` is the checker's.
