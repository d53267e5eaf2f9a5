# PC21: the manual said that `admit` never lowers a quota

**Found by** a tester of the promises, on real processes.

**Showed.** `admit --replace-key --quota 1MB` gave an app of 8 MB the smaller quota.

**Cause.** The manual was wrong. The steward asked for that quota, and the command's help says that she gets it. It is refused only where an earlier card for the same key would still allow more.

**Fix.** The manual says so.

**Test.** None, since no code changed.

**Cost.** None.
