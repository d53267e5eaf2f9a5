# R210: a command that named its id always failed if its clock was slow

This came with the fix of [R67](R67-new-client-both-clocks.md). Nothing was lost.

**How it showed.** With a clock over 18 minutes behind the voters', or in an arc that stands far ahead under rules 4, every `--request-id` ended `unavailable`. The retry that its status asks for did too.

**Cause.** A client is refused once for each arc, and then knows its clock's error. Each command is a new client.

**Fix.** `Remember`, which commands use by default, keeps the last time of each arc that was ahead of the machine's clock, in a second file (`commit/sightings.go`). That time had come before the new call was made, so it bounds the call's age.
It is counted on by the machine's uptime, or its wall clock if that has counted less. Neither a restart nor a clock that is put right can make that too much. Another machine could: [R275](R275-times-from-another-machine.md).

**Rejected.** Having the command retry by itself. If the refusal was for a sleep, that retry is the second application. A field in the first file would have made earlier releases refuse it.

**Tests.** `TestCommandsThatNameTheirIDsAreServedThoughTheClockIsSlow`, `TestCommandsThatNameTheirIDsAreServedByAStandingArcOfRules4`, `TestAnEarlierClientsSightingHidesNoSleep` and `TestATrueClockKeepsNoTimes`.
No test runs the command itself with a slow clock.

**Cost.** None under rules 7, whose arcs keep such ids for good. Under rules 6 the first such command for each arc is still refused, with status 75, and its retry is served. That cannot be spared: a machine that has just slept with both clocks stopped is one with a slow clock.
Where there is no `/proc/uptime`, so is the first after 18 idle minutes. With `--remember off`, or a read-only place, all are.
Whoever can write the second file can bring R67 back for that machine.

**Since [the stop for rules 8](../one-stop.md),** every arc keeps invented ids, so no such command is refused. The second file went, with its own tests.
