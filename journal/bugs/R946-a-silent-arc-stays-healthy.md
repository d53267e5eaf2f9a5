# R946: an arc that fell silent could stay healthy on the status page

**Fixed.** If an arc had split since the last checkpoint, and its cohort had left the watcher's directory, the gateway's page and `health --metrics` kept its last state when it fell silent.

**Concerns** stewards.

**Cause.** Its silence was then reported under its anchor's wider name, which counted as old news. The crawl also skipped the rest of that anchor. This was shown with a made-up source, and not on a ring.

**Fix.** Silence counts against the narrowest arc that is known at that position.

**Test.** `TestAnArcThatFallsSilentDoesNotStayHealthy`.
