# R25: with no standby left, a seat waits for a copy

**Open.** If a storm takes all of an arc's standbys, a dead voter is replaced only when a copy ends, which can take over a minute.

**Concerns** stewards.

**No rule can mend it.** If a storm takes an arc's standbys and a voter, the seat is filled when the first copy ends. With a copy of 100 s that was 126 s after the storm.
Meanwhile the arc bears one fault fewer. The lab fails such a run, and reports the copy in `slow_copies` beside the time that its link needed.

**Tests.** `TestASeatIsFilledInTimeThoughAStormTookTheStandbys` shows it. `TestASeatWaitsForACopyOnlyIfNoStandbyIsLeftAndForLittleElse` bounds it:
one standby is enough, and with none the seat is filled within 30 s more than the copy takes.
