# R41: a recovery chose many old disks over a few sound ones

**Showed.** Five voters of 7 were restored from old backups, and the two sound ones had pruned the blocks between. `recover` started from
the five's block, and said that every saved write was kept.

**Cause.** A tip that more than f survivors name beat any that fewer do, so that a liar cannot stop a recovery by boasting of a block.

**Fix.** A tip is passed over if another statement's certificate commits a greater height. Within the bound that cannot happen: q voters knew that
block as certified, so one honest survivor among those who name the tip did too. If too few name the newer tip, the stewards need `--accept-loss`.

**Test.** `TestNoPlanLeavesOutABlockThatIsKnownToBeCommitted`.

**Cost.** None. A sound holder whose highest certificate opens a term proves no commit, and is still outnumbered.
