# TE5: `EXISTS` of a busy key and a quiet one failed

**Fixed.** After [V45](V45-asking-about-a-key-downloaded-it.md), a read of versions alone in several arcs never accepted one busy arc, since each result seemed to lack contents that were wanted. A member who may only read got `unavailable`, and the owner turned to locks.

**Fix.** A result lacks contents only if its op asked for them. `internal/client/collect_brief_test.go` has the test.
