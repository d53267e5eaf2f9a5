# HE2: a first read of two busy arcs takes most of its time

**Open.** On a rough network, a client's first read of busy keys in two arcs can time out.

**In full.** On a rough network, a client's first read of keys in two arcs that keep changing can take 4 s, and sometimes times out. Try it again, which is quicker. Nothing is lost.

**Concerns** apps.

**Showed.** With a write to both keys every 230 ms, and a fifth of all messages up to 150 ms late, the slowest of 30 reads took 3.1 to 4.8 s on 23 seeds, and timed out on one.

**Cause.** Each round of the wait for a lull stands behind intents for up to 0.9 s, and the read gives up only once rounds have shown both arcs changing. It then probes both arcs, and only then locks.

**Made rarer.** After a quarter of the timeout, a read now also gives up if one arc has changed while another's look is overdue, or if two changed in its second round.
With ten such reads on each of 48 seeds, the median of each seed's slowest fell from 4.0 s to 3.4. One read timed out, where 8 had. The first rule alone left 2.

On `ledger-short`, seed 9141, writes' p99 went from 760 to 807 ms in the storm, and from 811 to 802 in the calm. That is one run each.

The test's read takes 2.6 s. Reads that go straight to locks there took 1.6 and 2.0, so no rule for giving up meets its 2 s while the lull lasts a second.

**Not tried.** Probing during the last round.

**Test.** `TestAFirstReadOfTwoBusyArcsLeavesMostOfItsTime` is marked.
