# R536: after two false leaps of time, reads across arcs fill an app's room in an outage

**Fixed.** After two false leaps of the clocks, the second shorter, and then an outage, an app at its quota got `full` for reads across arcs for nearly three hours.

This is what is left of [R461](R461-outage-after-time-went-back.md).

**Found by** the author of that fix, by reading.

**Shows.** The clocks are a year ahead for 200 s, and later a month, while an app at its quota reads across arcs. They are put right, and the arc is then out for 8 hours. From the 385th second after that, its reads get `full`, until the 9,563rd, and then never up to the 30,000th.

**Cause.** Both spans of closed deadlines lie ahead, so no mark can be dropped until the outage has settled.

**Fix.** Rules 7 keep four spans. If all lie ahead, they join the two furthest.

**Tests.** `TestReadsDoNotFillAnAppsRoomInAnOutageAfterTwoFalseLeaps` and `TestReadsDoNotFillAnAppsRoomAfterMoreFalseLeapsThanThereAreSpans`.

**Cost.** When the dates between two joined spans come, a read that locks takes four attempts. That needs four false leaps, each shorter than the last.
