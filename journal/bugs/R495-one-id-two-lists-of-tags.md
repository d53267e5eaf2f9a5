# R495: a used `Idempotency-Key` applied a second write, if `If-Match` had a list

**Found by** a tester of the clients, on real peers.

**Showed.** A `PUT` with two tags and an id was applied. The same id with the second tag refreshed was applied again, where a reused id should get 400.

**Cause.** Each tag after the lowest is tried under an id made from that tag. Both requests spent the plain id on the same failed check.

**Fix.** Before those tries, the gateway sends one that checks all of the tags. It always fails, and the arc then refuses that id with any other list. The other ids are unchanged, so a resend of the second release's write still meets it.

**Test.** `TestOnARing/lists_of_tags`.

**Cost.** One more trip, and one more remembered request, for a write with an id whose lowest tag misses.
