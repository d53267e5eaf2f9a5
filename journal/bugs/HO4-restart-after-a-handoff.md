# HO4: a restart just after a handoff put the whole arc out of reach (also SA3)

**Found by** two testers of handoffs, on real peers.

**Showed.** Newcomers took every seat, and the old voters restarted before the newcomers had the last blocks. In a ring that moved from one peer to another, one clean restart was enough.
The old voters stayed `releasing`, the newcomers stayed `learner`, and `recover` refused.

**Cause.** Only a leaver's memory had the new cohort's lineage, and the list of who may read the archive.

**Fix.** The release is stored with the lineage, which goes back into the directory at each start and upkeep. An archive opens to the members of the cohort that a release names.
A release of version 0.4 gets its lineage from the archives' last certificates.

**Test.** `TestNewVotersGetInFromTheOldVotersDisksAlone`.

**Cost.** One lineage on the disk for each released arc, until the next cohort has committed a block.
