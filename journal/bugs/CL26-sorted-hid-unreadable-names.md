# CL26: `Sorted` left out keys whose names cannot be unsealed, and said nothing

**Found by** a tester of the clients, on real peers, 2 times of 2. b906154d has it too.

**Showed.** A lost app file had written `{g}b`. `list g --sorted` and `?order=asc` gave only `{g}a`, with no warning and no `unreadable`. The plain listing warned.

**Cause.** `namesOf` dropped a key with no name, which has no place in the order.

**Fix.** The client keeps such keys beside a group's names, until they are written again or deleted. A first page reports them, up to its limit, whatever the prefix.

**Test.** `TestASortedListingTellsOfKeysWhoseNamesCannotBeUnsealed` failed before.

**Cost.** Memory for up to 100,000 such keys in each sorted group. They are as of the call's start, and not of the page's instant.
