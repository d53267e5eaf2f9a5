# R140: a censor that answered only after the deadline kept its role

**Showed.** In a busy arc an app saved none of its writes in two minutes. The coordinator took each just after its client had given up, and committed it as too late.

**Cause.** In a busy arc an entry may wait until it is due, about 7 s, and a client waits 5. Any receipt paid the debt.

**Fix.** `mempool/starving.go`. A voter notes a small write that it timed for 3 s or more and that was answered after its deadline. It then shares that app's writes at once, so that all voters see the next.
If that happens again after 20 s in which the arc has saved nothing of that app's, it complains.

**Test.** `TestACoordinatorThatAnswersAnAppOnlyTooLateLosesItsRole`. The censor lasts 25 s.

**Cost.** An arc so overloaded that an app gets nothing for 20 s may change its coordinator that often.

**Left.** [R147](R147-large-writes-too-late.md). A censor that saves one of the app's writes every 20 s stays, as does one whose victims wait under about 4 s.
