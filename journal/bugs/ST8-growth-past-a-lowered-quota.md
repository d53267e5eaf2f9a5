# ST8: an app that is over a lowered quota goes on growing

**Open.** After its quota is lowered, an app whose data lies in a few arcs can still fill the other arcs' shares of the new quota.

**Concerns** stewards.

A tester of the stewards' commands found it. An app had 32 MB in one of two arcs. After `quota 30MB` it stored 14.5 MB more in the other.

**Cause.** Each arc has its share whatever the others hold, and only a write to the overfull arc borrows.

**Not tried.** The overfull arc could borrow by itself. But a loan needs the app's signature, and one that did not would let a captured arc take the quota unasked ([R212](R212-captured-arc-borrows.md)).

**Test.** `TestAnAppThatIsOverALoweredQuotaGrowsInNoArc`.
