# R264: a voter that accepts connections is not relieved, though phones have room (open for the last four)

**Open.** If it is one of an arc's last four voters that accept connections, a peer keeps its seat beyond its offer, though phones have room.

**Concerns** volunteers.

**How it showed.** A tester of [R171's fix](R171-public-seat-nobody-can-take.md) found that `settles` had begun to excuse it. `phones` at 100 peers then failed in 31 of 40 arcs and lulls.
A voter that no longer offered an arc kept its seat if that was one of the f + 1 kept for peers that accept connections, and no other such peer offered. If all of them ran out of room, the arc was `full`.

**Cause.** R171 chose to keep them, so that one is honest. But that lasted only until such a voter was next away for 30 s, when a phone took its seat for good.

**Fix.** Under rules 5 it gives way as a dead or barred voter does: to a phone, unless 3 or fewer voters would then accept connections. Those that stay are at most f, so they cannot make the arc `full`.

**Tests.** `TestPublicVotersThatWithdrawTogetherGiveWayToPhonesButForTheLastFew`. Two tests of a voter that nobody can replace now begin with four such voters, and not seven.

**Cost.** Where fewer than f + 1 peers that accept connections offer an arc, it has as few as 4 such voters, and stops if they all lie or fail.

**Left.** One of the last four still keeps its seat, stores beyond its offer, and warns. Some such floor is needed, since phones alone cannot reach each other. `settles` fails that case and names it.
`TestOneOfTheLastPublicVotersIsRelievedWhilePhonesHaveRoom` is marked.
