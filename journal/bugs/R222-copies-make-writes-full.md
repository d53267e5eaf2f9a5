# R222: a snapshot's copies made writes `full`

**How it showed.** An app with 8 MiB of keys, 8 MiB of copies and a quota of 16.5 MiB was refused 3 MiB more. Another was refused in one arc because a dead reader's copies lay in the other. Either could last 90 minutes.

**Cause.** A pin gave way only when a key changed, and a refused write changes none. An arc also did not offer to lend the room that copies took.

**Fix.** An attempt that has no room ends the app's pins that have kept anything, and is tried again. An arc offers their room as free, so a loan ends them in the same way.

A later reading found that a write which could not fit even without the copies ended the pins too, so an app could deny its own export a snapshot. Room is now checked again as if the copies were gone, and only a write that then fits ends them (`TestAWriteThatCannotFitAnywayEndsNoPin`).

**Test.** `TestWhatAPinKeepsMakesNoWriteFull` and `TestADeadReadersCopiesDoNotKeepTheQuotaFromOtherArcs`.

**Cost.** Such a write waits a block for each 4 MiB that is swept. A loan can end a live reader's pin though another arc could have lent; the reader then tries again.

**What failed.** Nothing else was tried.
