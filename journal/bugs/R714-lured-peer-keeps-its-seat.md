# R714: a peer that has joined a made-up cohort stays in it after the checkpoint

**Open.** If leaked keys of an arc's former voters lure a peer into a cohort that they made up, the checkpoint that retires those keys does not get it out.
It stays out of the true arc, with no warning, until its owner deletes its `data/`.

**Concerns** volunteers.

**Showed.** In the simulator, a newcomer still held the made-up cohort an hour after the checkpoint, and after a restart: `TestALuredPeerLeavesTheMadeUpCohortAfterACheckpoint`, marked.

**Cause.** A holding and a remembered seat end only when `Retired` says so, which goes by the epoch. The forger picks a high one.

**Harm.** Its directory [no longer believes that cohort](R713-true-cohort-not-found-again.md), so its other arcs do not. By reading, two cases escape that: leaked keys of a cohort of rules 4 or earlier, and a made-up path
of over 65,536 links, which has lost its beginning. Such a peer counts among the f of its other arcs, for transactions with this one.

**A fix** could treat a holding whose path skips the anchor as retired, so that it asks the anchor's voters about its last block. It must keep the data of an honest holder whose path skips an anchor that was published late, which `checkpoint --reanchor` needs.
