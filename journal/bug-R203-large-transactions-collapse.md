# R203: too many large transactions at once save almost none (open)

**How it shows.** Four real peers that all vote in eight arcs were sent 72 transactions of 1 MB at a time, each on four keys. They saved 4 of 288, and 270 of 288 single puts of that size.
In the simulator 2 clients saved 51 to 79 transactions of 100 kB in 15 s, and 24 clients saved 1 or 2. Sharing keys is not the cause: 72 clients on keys of their own did no better.

**The ring comes back.** Every key could be written again 48 s after the real burst, on starved cores, and within 35 s in the simulator. `TestKeysAreFreeAgainAfterABurstOfLargeTransactions` and `ringstress ceiling` check that.

**Cause.** A transaction goes whole to each of its arcs, for its vote and again for its resolution, and needs all of them before its deadline. Each arc picks by itself what to serve and what to drop, so in an overload few get every arc.
In the simulator [R204](bug-R204-clients-fill-a-downlink.md) does most of the harm: with ten times the downlink, 24 clients saved 35 to 62. The real run was on loopback, and was not traced further.

**What a fix needs.** Arcs that favour the same transactions, or resolutions that name one by its hash. Neither was tried.

**Test.** `TestMoreLargeTransactionsThanArcsCanCarryStillSaveSome`, marked.
