# R461: reads across arcs filled an app's room in an outage after time went back

**Found by** following a tester's suspicion of [R381](R381-read-marks-after-an-outage.md)'s fix. That blamed eras, wrongly: a read names none (`run.date`).

**Showed.** The clocks were a year ahead for 200 s, while an app at its quota read across arcs. They were put right, and the arc was then out for 8 hours. From the 435th second after that, its reads got `full`.

**Cause.** The arc kept one span of closed deadlines. It lay a year ahead, and no mark before its start could be dropped until that year had passed.

**Fix.** Under rules 5 an arc keeps a second span, for marks that come before the first.

**Test.** `TestReadsDoNotFillAnAppsRoomInAnOutageAfterTimeWentBack`.

**Cost.** One more record in each half of the arc while it is in use. If both spans lie ahead, as after two false leaps of which the second is the shorter, marks wait for an outage to settle as before. That is [R536](R536-two-false-leaps.md).

**Rejected.** Stretching the one span back would close every date of that year, so that each read took four attempts and kept its mark.
