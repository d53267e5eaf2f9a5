# OP15: a peer with `--monthly-traffic` did not start when it was put back on 0.4

**Fixed.** A tester of upgrades found it. No release had it.

**Cause.** [ST9](ST9-another-first-day-wiped-the-month.md)'s fix added a field to `month.json`, and version 0.4 refuses any that it does not know.

**Fix.** The new fields are in `month-clock.json`.

**Test.** `TestTheMonthsFileHasNoFieldThatTheLastReleaseRefuses`.

**Since [the stop for rules 8](../one-stop.md),** the month is one file again, and the test went.
