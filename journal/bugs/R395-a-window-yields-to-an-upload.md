# R395: beside another program's upload, a lone client's large puts timed out

**Found by** a tester of [R204](R204-clients-fill-a-downlink.md)'s fix, which caused it. It was never released.

**How it showed.** On real processes, a client shared an uplink of 2 to 10 Mbit/s with 1 to 8 TCP uploads. Of its puts of 100 to 500 kB, 19 of 68 timed out, against none of 118 before that fix.

**Cause.** The client took its own uplink's queue and loss for a peer's full downlink. The uploads never let that queue drain, so its window fell to two packets and never grew.

**Fix.** A client cannot tell the two apart, but a peer can (`link/crowd.go`). It sets a flag in its packets while 16 clients are losing over 9% of their large requests, or four are and a peer is too. Only then does a client keep to a window. The flag is the last spare bit, which the second release ignores.

| On real processes | Before R204's fix | With it | Now |
|---|---|---|---|
| Four of the tester's lines: puts saved | 47 of 47 | | 47 of 47, as fast |
| 40 clients' puts of 100 kB at 20 Mbit/s down, one run each: saved | 2 | 71 | 83 |
| Another app's small writes meanwhile: median | 1.2 s | 0.6 s | 0.5 s |

**Tests.** `TestLargeRequestsKeepTheirPaceBesideAnotherProgramsUpload` and `TestCrowdedIsSentInNoMoreBytes`. R204's are unchanged.

**Cost.** Two or three clients keep to no window, as in the second release. In the simulator, three at 5 Mbit/s down delay a block by 0.4 to 1.1 s, where the window left 0.15 s. Nor do clients of a peer of the second release.

**Left.** At a peer that says it is crowded, a client beside an upload still yields to it. A peer says so wrongly if enough senders lose packets on their own lines in one second, or skip packet numbers.

**What failed.**

| Attempt | Result |
|---|---|
| No flag, and a window that shrinks only by what was lost | Most lines recovered, but behind a queue of 500 ms 300 kB took 6.9 s instead of 2.9. Blocks beside 60 clients took 390 ms instead of 165 |
| Any four clients are a crowd | Six clients, each beside its own upload, slowed as before |
| A crowd always needs a peer's loss | On 2 of 60 seeds, no block arrived over UDP during a flood, so it went unnoticed |
