# R151: a captured arc's lineage was kept once for each cohort

**How it showed.** By reading, and then in a test: 200 handoffs of one small message each left 20,100 links in a directory. At the bounds, 512 cohorts each had a path of 65,536.

**Cause.** `Extend` gives each cohort a path of its own, and the directory counted cohorts.

**Fix.** Of the cohorts with over 16 links, a directory keeps an arc's last eight epochs, and 256 MiB under one anchor. The least recently used go first, and only those under the anchor that grew.

**Tests.** `TestACapturedArcsLineageCostsNoMoreMemoryThanItSends` and `TestACapturedArcsSplintersPushOutOnlyEachOther` failed before.

**Cost.** A dropped cohort is fetched again if it is cited. Honest arcs meet the bound only if about a hundred of them share one anchor that is months old.

A captured arc gets [more anchors](R152-splinters-swell-checkpoints.md) by splitting. So all anchors together get 320 MiB, and past that the longest paths go first (`TestSplintersUnderSeveralAnchorsShareOneBound`).

**Limits.** Each holding, pull and pinned cohort still has one path of up to 65,536 links, and a holder writes it at each handoff, outside the count of [its room](R12-junk-fills-holders.md).

**Rejected.** Paths that share their beginnings: `Extend` drops links from the middle and the start, so a captured arc could make each handoff copy the rest all the same.
