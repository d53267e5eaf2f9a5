# L3: after an overload a ring answered nothing at half of its capacity

**Showed.** Seven real peers on two cores, after three times capacity, answered nothing for the next 55 s.

**Cause.** The loop took messages in order of arrival, so ballots waited behind requests that had timed out, each of which cost a signature check.

**Fix.** `transport/requests.go`: requests wait apart and get 4 ms of each turn, shared by time among cards. A card's newest go first once it has a backlog, and one is dropped unchecked after 500 ms, which [R143](R143-retries-swamp-an-arc.md) made 1.5 s. At first a waiting request also stopped its connection's reader; stale ones then gathered in the socket and passed for fresh.

**Tests.** `TestAFloodOfRequestsHoldsUpNoVoterAndNoOtherApp`, and ringstress's `overload`, on a machine with no core to spare. There goodput at three times capacity was 89% of it, and all was answered again 10 s afterwards. A run before the reader was freed still lost 70 writes, 15 to 20 s afterwards.

**Cost.** Shorter turns make smaller blocks at the peak. A dropped request gets no refusal, so its client waits to ask again. The simulator does not model this queue.
