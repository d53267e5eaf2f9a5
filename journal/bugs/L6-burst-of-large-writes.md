# L6: a burst of large writes killed peers with 1 GB

**Showed.** 300 clients put three values of 1 MB each, and peers peaked at 978 to 1,394 MB.

**Cause.** UDP and TCP each had 256 MiB on any machine, messages that waited for the loop were not counted, and the collector doubled it all.

**Fix.** Each has a 16th of the machine's memory. Waiting messages count, a reader reserves before it allocates and waits for the loop to make room, and `peer.Run` sets the collector's limit to half of the memory past 200 MiB. With half of all of it, peers still died under 600 MB. A smaller bound alone broke large blocks, which were charged once for each voter; `link.Shared` counts them once.

**Tests.** `TestMessagesThatWaitForTheLoopStayWithinTheBudget`, `TestABlockForManyVotersIsChargedOnce`. The same burst on real peers under 600 MB peaked at 335 MB, and none died.

**Cost.** A small machine closes a greedy app's connections sooner. The pools of pending writes are bounded for each arc, not by this budget.
