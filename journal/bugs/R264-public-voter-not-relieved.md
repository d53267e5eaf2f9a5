# R264: a voter that accepts connections is not relieved, though phones have room (open for the last four)

**Fixed.** If it was one of an arc's last four voters that accept connections, a peer kept its seat beyond its offer, though phones had room.

**Concerns** volunteers.

**Cause.** Phones could not reach each other, so an arc needed some such voters. [R171's fix](R171-public-seat-nobody-can-take.md) kept f + 1 of them, and rules 5 kept four.

**Fix.** Phones now reach each other through [a relay](../relay.md). So such a voter gives way like any other, and a dead or leaving one no longer waits for a successor that accepts connections.

**Limit.** If every nearby peer that accepts connections offers nothing, as on a metered link, nobody may be relaying. The last four such voters then keep their seats, and warn.

**Tests.** `TestOneOfTheLastPublicVotersIsRelievedWhilePhonesHaveRoom` and `TestPublicVotersThatWithdrawTogetherGiveWayToPhonesButForTheLastFew`.
