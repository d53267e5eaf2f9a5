# R10: a captured arc's lineage could condemn a store

**How it showed.** By reading, and then in a test: a holding whose path had over 65,536 links did not decode, which a peer takes for a corrupt store.

**Cause.** A captured arc can make links that no path may skip, a message at a time, and `Extend` kept them all.

**Fix.** `Extend` keeps the last 65,536. That arc can then no longer be proved to strangers.

**Test.** `TestACapturedArcsEndlessPathStillDecodes`.

**Cost.** None for an honest arc, whose path would take decades to grow so long.

**What failed.** Nothing else was tried.
