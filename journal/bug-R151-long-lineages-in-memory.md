# R151: a captured arc's lineage is kept once for each cohort (open)

**How it showed.** By reading, and then in a test: 200 handoffs of one small message each left 20,100 links in a directory. At the bounds, 512 cohorts each have a path of 65,536.

**Cause.** `Extend` gives each cohort a path of its own, and the directory counts cohorts. A holder also writes its whole path at each handoff, outside the count of [its room](bug-R12-junk-fills-holders.md).

**Fix.** None yet.

**Test.** `TestACapturedArcsLineageCostsNoMoreMemoryThanItSends`, which is marked.

**What failed.** Nothing was built. Dropping the longest paths past a total would bound the directory, but a total that fits honest arcs with an old checkpoint is still a gigabyte, and pulls and holdings keep paths too. Paths that share their beginnings would end the multiplying.
