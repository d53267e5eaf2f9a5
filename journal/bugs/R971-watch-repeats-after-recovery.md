# R971: a Go watch repeats its last state after a recovery

**Open.** After its arc is recovered, a Go watch can yield the same version and contents a second time. It does not go back.

**Concerns** apps.

**How it showed.** `ringstress/all recovery` broke `watch_never_goes_back` in 17 of 8,397 events at edc99d0. Each was such a repeat. No HTTP watch had one.

**Cause.** `internal/client/watch.go` takes any state of a new generation for a change, in case a recovery gave a version out again. But `Watch` promises only later states.
It could compare the contents too.

**Tests.** `TestAWatchRepeatsNoStateAfterARecovery`, and `recovery`.
