# R100: retired keys can halt a sleeper for good (open)

**Shows.** A holder sleeps while its cohort is retired, and a super-majority of that cohort's keys leak. Before the sleeper has the checkpoint, they show it a certificate that conflicts with its blocks.
It halts, and stays out of that arc until a recovery, or until its `data/` is deleted. It loses nothing and answers nothing wrongly.

**Cause.** A fork's halt is stored like a steward's, for the whole generation.

**Test.** `TestRetiredKeysCannotHaltASleeperForGood`, which is marked.
