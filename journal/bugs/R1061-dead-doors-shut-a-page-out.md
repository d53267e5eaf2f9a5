# R1061: five dead peers shut a page out of WebTransport

**Fixed** before any release. After five coordinators were killed in turn, a page opened no further door, and three new clients each failed after 15 s with 14 peers up.

**Cause.** Chromium delays a page's handshakes by how many have lately failed. The waits doubled from 0.1 s to over 5 s in ten failures. The client redialled dead peers within a second,
and then gave its own delayed handshakes up, which seemed to count as failures too.

**Fix.** An address that has failed rests for five minutes. While no door is open, one is tried after 1, 3, 9, 27 and then every 60 s, and its answer frees them all.
No handshake is cut short, or begun while the browser says that it is offline. WebSocket is tried as before.

**Tests.** "dead peers do not make Chromium shut a page out of the live ones" in `clients/typescript/test/tabs.test.ts` takes 8 s, and had not ended after 75 s without the fix. `rests.test.ts` has the timing.

**What is left.** Each dead peer still costs one failure. Five were tried, all on one host. An HTTPS page that has other doors open does not call a restarted peer for up to five minutes, which can keep it from whole arcs: [CL25](CL25-restarts-keep-a-page-from-an-arc.md).
