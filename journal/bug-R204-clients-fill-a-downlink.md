# R204: many clients' large writes fill a voter's downlink, and other apps' writes time out (open)

**How it shows.** On UDP, another app lost 53 of 75 small writes during a burst of large puts on real peers. In the simulator, 100 clients on fast links send puts of 100 kB to four voters with 40 Mbit/s down.
None is saved, and 3 to 8 of another app's 72 small writes are. All is served again within 25 s of the burst's end.

**Cause.** The downlinks run at their full rate throughout, and drop proposals and ballots with the rest. With a hundred times the downlink, 63 to 67 small writes are saved. Each client's pacer begins at 1 MB/s, and keeps about half of that
until three dips show the queue to be its own. A receiver has no way to tell its senders to slow down. That the real run had the same cause is likely, but not shown.

**What failed.**

| Attempt | Small writes saved, of 72 |
|---|---|
| A pacer forgets its floor when it sees a queue and loses over 40% | 15 |
| That, and it halves its rate whenever most of its packets are lost | 22, and six tests of pacing fail |

A fix probably needs a window that the receiver grants.

**Test.** `TestLargeWritesFromManyClientsLeaveADownlinkToAnotherApp`, marked.
