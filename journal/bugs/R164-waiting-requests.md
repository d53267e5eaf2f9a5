# R164: requests that a peer had taken in were outside its budget

**How it showed.** By going through [every kind of message](../../docs/design/costs.md).

| Where | What one card could have a peer keep |
|---|---|
| Pending writes | 16 MiB in each arc at a voter, and 64 MiB at a coordinator, on any machine |
| Waiting reads | 32,768 in each arc, of up to 600 kB each. They also left no place for another app's |
| The gate | 8,192 votes across arcs of any size, before any check, so from a card that may only read too |
| Any of those, and a pull | the whole message, of up to 12 MiB, that a small part came in, since decoding copies nothing |

**Fix.** Waiting writes and reads of all arcs share one room, a 16th of the machine's memory, of which a sender may hold no more than is left free. Reads also have 16 MiB in each arc, by the same rule.
Each of the gate's tables has 16 MiB. `wire.Own` copies a small part out of its message. Parcels already had one bound for the peer, 32 MiB, which the budget now lists.

**Tests.** `TestAllOfAPeersArcsShareOneBudgetForWaitingWrites`, `TestOneAppsWaitingReadsAreBoundedAndLeaveRoomForAnothers`, `TestAGateKeepsABoundedAmountOfUncheckedVotes`, and the two tests named `…DoesNotKeepTheLargeMessageThatItCameIn`.
`ringstress ceiling` runs real peers under 1 GB and 1,024 files.

**Cost.** A small machine says `overloaded` sooner. Each request of a batch is copied once. A flood of large votes makes the gate forget others sooner, which then lose their shortcut.

**Left.** A coordinator's queue keeps a write's whole message until it is proposed, and takes no more from an app once one has waited 1 s.
