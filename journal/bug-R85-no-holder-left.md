# R85: an arc with no holder left cannot be started again (open)

**Showed.** With all four voters of one arc gone, `recover` finds nobody to ask. Its keys can never be written again, not even from a backup.

**Cause.** A recovery begins from survivors' statements, and its cohort is made of survivors.

**Fix.** None yet, and none was tried: it needs a new kind of recovery, which seats other peers on spares or on an empty arc, and settles the transactions that crossed it.

**Test.** `TestAnArcWithNoHolderLeftCanBeStartedAgain`, marked as open.
