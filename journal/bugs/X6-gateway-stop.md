# X6: stopping a gateway cut off applied Redis writes

**How it showed.** After SIGTERM, 11 increments were applied and never answered.

**Cause.** The server's context closed every connection, and cancelled its request.

**Fix.** Requests run under a context of their own. On a stop the gateway reads no more, answers what it has begun, refuses what has arrived with `UNAVAILABLE`, and takes the client's last input so that its close is no reset.

**Test.** `TestAGatewayThatStopsAnswersWhatItHasBegun`.

**Cost.** A stop can take the timeout and two seconds more.

**What failed.** Nothing else was tried.
