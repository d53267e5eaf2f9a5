# H1: a first copy stayed in memory

**How it showed.** A newcomer with `--memory` of 20 MiB reached 477 MiB while it copied 300 MB.

**Cause.** The store's cache kept small values that pointed into whole pieces, and charged only their own length.

**Fix.** `local.apply` clones each value. The same real newcomer now peaks at 111 MiB.

**Test.** `TestACopyDoesNotStayInMemory`.

**Cost.** One more copy in memory of each value.

**What failed.** Nothing else was tried.
