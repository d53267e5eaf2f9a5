# R971: a Go watch repeats its last state after a recovery

**Fixed.** After its arc was recovered, a Go watch could yield the same version and contents a second time. It did not go back.

**Concerns** apps.

**How it showed.** `ringstress/all recovery` broke `watch_never_goes_back` in 17 of 8,397 events at edc99d0. Each was such a repeat. No HTTP watch had one.

**Cause.** `internal/client/watch.go` took any state of a new generation for a change, in case a recovery gave a version out again. But `Watch` promises only later states.
It now compares the contents too.

**Tests.** `TestAWatchRepeatsNoStateAfterARecovery`, and `recovery`.
