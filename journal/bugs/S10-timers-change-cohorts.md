# S10: the product's own timers changed cohorts

**How it showed.** An arc split 58 minutes after churn stopped. A raised capacity changed voters after 5 minutes.

**Cause.** Splits were held back for an hour after a wide loss, even if the ring had grown since. A larger offer is published after a dwell, and counted like a join.

**Fix.** A split is held back only while the ring seems smaller. An offer that grows opens no window ([S7](S7-late-changes.md)). A fallen budget is acted on after 30 s in place of 60, which leaves time for the handoff.

**Tests.** `simring/timers_test.go`.

**Cost.** A dip in a budget of 30 to 60 s now sheds an arc.
