# CR14: two short outages of its doors shut an HTTPS page out for minutes

**Found by** a tester of relays and doors, in Chromium.

**Showed.** The page's four doors were down twice for 20 s. It was then out for about 260 s while the ring served, with 64 sessions pending.

**Cause.** After about ten failures, Chromium [holds each handshake back](R1061-dead-doors-shut-a-page-out.md) for longer than the client's 5 s. The client gave each up and dialled again, and pending ones lengthen that delay too.

**Fix.** A dial that has only WebTransport waits a minute more, which is Chromium's longest delay. One that can use WebSocket still ends after 5 s.
A late session cannot be handed to the next dial, since its path carries the first one's hello.

**Test.** "a page waits for a handshake that its browser holds back" in `tabs.test.ts` failed before. In the tester's case, the page was served 4 s after the second outage.

**Cost.** A door that opens and then says nothing holds a page's dial for 65 s.
