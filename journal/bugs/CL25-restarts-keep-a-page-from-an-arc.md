# CL25: after peers restart, an HTTPS page cannot use healthy arcs for five minutes

**Open.** After an arc's peers restart, a web page that may not use WebSocket can find it `unavailable` for five minutes.

**In full.** After a small cohort's peers restart, even one at a time, a page that may not use WebSocket can get `unavailable` for that arc for up to five minutes, while it still reaches other arcs. Nothing is lost.

**Concerns** apps.

**Found by** a tester of the clients, in Chromium, with 16 real peers in cohorts of 4, in 4 runs of 6. Three runs with 19 voters did not show it. b906154d has it too.

**Showed.** One arc's voters were down for 8 s, and the page was out for 293 s more. When each peer in turn was stopped for 2 s, it was out of several arcs for up to 214 s. With WebSocket it was served after 13 s.

**Cause.** A door that has failed [rests for five minutes](R1061-dead-doors-shut-a-page-out.md). `Rests.mayCall` probes such doors only while no other is open, and those of other arcs stay open.

**Test.** "a door that has restarted is called again within two minutes" in `rests.test.ts`, marked.

**No fix was tried.** Each failed probe lengthens Chromium's wait before every handshake, which shut pages out altogether in R1061 and [CL5](CL5-a-cut-shut-a-page-out.md). So a fix needs long runs in Chromium beside peers that stay dead.

| To try | Mind |
|---|---|
| Probe one resting door a minute, though others are open. One answer already frees them all | Chromium would always hold five failures against the page, and one dead door may take every probe. The first test in `rests.test.ts` demands today's pace |
| Probe only doors of an arc for which the Go client has none open | `Rests` knows nothing of arcs, so the client must say which dials it needs |
