# L1: with an old checkpoint, transfers stopped the ring (also T9)

**How it showed.** A month after a checkpoint, 19 of 300 transfers were answered. One transaction over eight arcs stopped them all for minutes, and peers sent 19 GB.

**Cause.** Every entry, relay and proposal carried the whole lineage of each cohort that it cited. A proposal then outlasted its term, and the next coordinator sent it again.

**Fix.** A long lineage is cut to its last link, and whoever lacks the rest pulls it (`courier/pull.go`). A voter that knows nothing of the arc looks it up at a position of its own, so the arc's holders share the sending, and tells the other voters to do so meanwhile. The entry waits outside the mempool, so nobody times it. A first lookup also gets cut answers, and pulls from one peer. A voter that asked about a cited cohort used to be sent the arc's newest, which proved nothing of an older one; it now gets the one that it named.

**Test.** `TestTransfersWorkAMonthAfterTheLastCheckpoint`; `TestOneSmallTransactionDoesNotStopARingWhoseCheckpointIsOld`, whose keys are free at the first look, after 10 s, with 129 MB sent at 7 days and 593 MB at 30. The month-old scenario of 48 peers answers every request, and a peer sends 259 kB/s, against 740 with only the entries' lineages cut.

**Cost.** Three new messages, 220 to 222. A cold client pays one more round trip. Arcs whose rules are older than 5 still get whole lineages. Each voter still needs a cited arc's lineage once, and again if it has met 512 other cohorts since.

**What failed.** Pulling over a new connection, in pages of 512 KiB, took a cold read from 0.76 s to 1.3 s and timed some writes out. Pulling only from the sender was not built: 18 voters would queue on one uplink.
