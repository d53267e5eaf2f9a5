# TW4: retrying at once froze a tab (`retry-freezes`)

**Fixed.** A page retried `unavailable` with no pause while the ring was silent. It was still frozen a minute after the ring was back.

**Cause.** Once an arc is known to be out, a call fails with no wait. Its promise then settles as a microtask, so the loop never let the page's timers or sockets run, and the client never heard the ring again.

**Fix.** Every failed call waits for a turn of the event loop.

**Test.** `aRetryLoopLetsTimersRun`, in Node and in Chromium.
