# T16: a proof of years blocked a peer and fitted no message

**How it showed.** After three years of heavy churn with no checkpoint, a cold proof had 14 MB and took 48 s to make.

**Cause.** `Proof` tried every later link as the one to skip to, and a lineage had to travel whole.

**Fix.** It tries the next 16, which gives the same proofs in `BenchmarkColdProof`, and stops when a message is full. A longer lineage is pulled in pages, as in [L1](L1-whole-lineages.md). A page must be full and go further than the last, so a liar cannot hold a turn cheaply.

**Test.** `TestAColdProofArrivesHoweverLongTheStewardsAreAway`, `TestAPageMustBeFullAndNew`, `TestClientsAndNewcomersGetALongLineageInPages`.

**Cost.** A client or peer of an earlier release cannot be sent a lineage of over 2 MiB, which is about five months of that churn. Sign a checkpoint before upgrading such a ring. A receipt's file still has the whole lineage.

**What failed.** Nothing else was tried.
