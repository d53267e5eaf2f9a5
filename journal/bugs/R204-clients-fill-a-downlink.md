# R204: many clients' large writes filled a voter's downlink, and other apps' writes timed out

**How it showed.** On UDP, another app lost 53 of 75 small writes during a burst of large puts on real peers. In the simulator, 100 clients on fast links sent puts of 100 kB to four voters with 40 Mbit/s down.
None was saved, and 3 to 8 of another app's 72 small writes were.

**Cause.** The downlinks ran at their full rate throughout, and dropped proposals and ballots with the rest. Each client's pacer begins at 1 MB/s, and keeps about half of that whatever the queue.

**Fix.** `link/congestion.go`. For 10 s after a path has lost over 9%, and since [R395](R395-a-window-yields-to-an-upload.md) only if its peer says that it is crowded, a client also keeps to a window there. It halves after a round trip that lost a packet and never found the queue short, and grows after one that did find it so. A session that begins behind a full queue cannot see it, so in its first 4 s a loss of 27% halves the window too. Of the 72 small writes, 71 or all are now saved, on six seeds.

**Tests.** `TestLargeWritesFromManyClientsLeaveADownlinkToAnotherApp`, `TestBlocksPassTheLargeRequestsOfManyClients` and `TestAClientAloneOnALossyLineKeepsItsPace`.

**Cost.** Since R395, this is paid only at a crowded peer. Before it, a simulated client alone on 2 Mbit/s sent 1 MB in 4.7 s instead of 4.3 at 1% loss, in 7.8 s instead of 5 at 12%, and in 11 s instead of 5.7 at 20%. On 10 Mbit/s nothing changed at 1%, and it took 3.2 s instead of 1.4 at 20%.

**Left.** Clients of an earlier release, and those that mean harm, keep to no window: no receiver can stop packets from filling its line. The large writes themselves are [R322](R322-large-writes-crowd-out-their-own.md).

**What failed.**

| Attempt | Result |
|---|---|
| A pacer forgets its floor when it sees a queue and loses over 40% | 15 small writes saved |
| That, and it halves its rate whenever most of its packets are lost | 22, and six tests of pacing fail |
| A window that halves on any loss beside a queue | 72, but a client alone on a lossy line took its own bursts for congestion, and needed 27 s for 1 MB |
| The window without the rule for new sessions | 40 to 72, by the seed |
| That rule for all sessions | 72, but 1 MB took 100 s on a line that loses 35% |
