# CL5: a cut of seconds shut an HTTPS page out for five minutes

**Found by** a tester of clients.

**Showed.** After a cut of 20 s, every call failed for 289 s. The page had dialled 649 times.

**Cause.** Chromium [counts failed handshakes](R1061-dead-doors-shut-a-page-out.md). An address rested only once its own had failed.

**Fix.** A page that has been served begins only three handshakes until one succeeds. It then dials after 1, 3, 9, 27 and 60 s.
A first fix allowed a second of bursts, and began again at any byte from a door. One run of two still dialled 183 times.

**Test.** "in a cut few handshakes are begun" in `rests.test.ts`.

**Cost.** After a cut, a page that may not use WebSocket can wait twice as long again for its next try, and at most a minute. After a cut of 20 s that was 24 s. It opens new doors three at a time, which was not measured.
