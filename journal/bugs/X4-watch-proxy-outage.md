# X4: watches behind nginx, and in an outage

**How it showed.** No event passed a stock nginx. A watch that resumed in an outage got 503, after which standard clients never try again.

**Cause.** No header turned buffering off, and the first probe's failure was always the status.

**Fix.** The stream has `X-Accel-Buffering: no`. With `Last-Event-ID`, an unavailable arc is waited out.

**Test.** `TestAResumedWatchWaitsOutAnOutageAndPassesAProxy`.

**Cost.** None.

**What failed.** Nothing else was tried.
