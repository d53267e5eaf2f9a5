# HE2: a first read of two busy arcs takes most of its time

**Open.** On a rough network, a client's first read of busy keys in two arcs can time out.

**In full.** On a rough network, a client's first read of keys in two arcs that keep changing can take 4 s, and sometimes times out. Try it again, which is quicker. Nothing is lost.

**Concerns** apps.

**Showed.** With a write to both keys every 230 ms, and a fifth of all messages up to 150 ms late, the slowest of 30 reads took 3.1 to 4.8 s on 23 seeds, and timed out on one.

**Cause.** Each round of the wait for a lull stands behind intents for up to 0.9 s, and the read gives up only once rounds have shown both arcs changing. It then probes both arcs, and only then locks.

In the test, the read gives up after 3.4 s. Later reads go straight to locks, and still take 1.6 and 2.0 s. So no rule for giving up meets its 2 s while the lull lasts a second.

**Not tried.** Probing during the last round, or giving up at half of the timeout with a round still open.

**Test.** `TestAFirstReadOfTwoBusyArcsLeavesMostOfItsTime` is marked.
