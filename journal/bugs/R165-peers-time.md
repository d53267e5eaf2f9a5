# R165: any peer could take all of another's loop

**How it showed.** By going through [every kind of message](../../docs/design/costs.md). Only four kinds took turns. Any other from a peer, seated or not, ran at once, though some cost far more than their bytes: a page of lineage, a chain of blocks, a round of reads.
In the test, a peer that asked for three times what the loop could do made another's messages wait up to 12 s.

**Fix.** The time that each peer's messages take is counted. Past an allowance they wait, in order, among the requests, and so still get whatever is idle. A coordinator's messages and ballots get 80%, so that requests cannot starve an arc, nor a lying coordinator the peer's other arcs.

**Tests.** `TestAPeersCostlyMessagesHoldUpNoVoterAndNoApp`, `TestOnlyACoordinatorsMessagesAndBallotsAreAwaited`.

**Cost.** Two readings of the clock for each message. On a peer that is overloaded, a copy or a catch-up from one source shares the loop with the apps, and what waits 3 s is dropped.

**Left.** The simulator has no such queue, so only `transport`'s tests and real peers run it.
