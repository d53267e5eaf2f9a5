# R100: retired keys can halt a sleeper for good (open)

**Shows.** A holder sleeps while its cohort is retired, and a super-majority of that cohort's keys leak. Before the sleeper has the checkpoint, they show it a certificate that conflicts with its blocks.
It halts, and stays out of that arc until a recovery, or until its `data/` is deleted. It loses nothing and answers nothing wrongly.

**Cause.** A fork's halt is stored like a steward's, for the whole generation.

**Test.** `TestRetiredKeysCannotHaltASleeperForGood`, which is marked.

**Not taken.** The halt could end once the checkpoint's cohort shows the sleeper's last block in its past. But the same keys have two other ways, found by reading and not run. They can feed the sleeper blocks,
and it then [keeps those](bug-R32-backups-of-an-earlier-epoch.md) as it would a true history that restored homes had lost. Or they can seat it in a made-up cohort whose epoch is above the checkpoint's, which nothing retires.
A whole fix would treat all that a long sleeper takes in as provisional, until it knows that it has the newest checkpoint. Nothing tells it that, since the ring must run with the stewards away.
