# R25: with no standby left, a seat waits for a copy

**Open, and no rule can mend it.** If a storm takes an arc's standbys and a voter, the seat is filled when the first copy ends. With a copy of 100 s that was 126 s after the storm.
Meanwhile the arc bears one fault fewer.

**Test.** `TestASeatIsFilledInTimeThoughAStormTookTheStandbys`.
