# R244: a holder that disputed its arc forgot the recovery that chose its history

**Showed.** A holder [kept its history](R32-backups-of-an-earlier-epoch.md), and the stewards recovered the arc from it, as its warning says. The arc stayed out. The first test had restarted the holder, which hid this.

**Cause.** A new checkpoint makes such a holder forget the arc's cohorts, which retired keys may have made up. It also forgot the one that came with the checkpoint, and no other peer had that.

**Fix.** It keeps the cohorts that the checkpoint names.

**Test.** `TestTheStewardsCanRecoverTheHistoryThatAHolderKept`.

**Cost.** None.
