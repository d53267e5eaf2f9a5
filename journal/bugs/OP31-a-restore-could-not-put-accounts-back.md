# OP31: a restore took every account away, and could not put them back

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers, with no fault.

**Showed.** 40 members' backup of 303 kB passed its check under a quota of 328 kB, in 4 arcs. Every run of `import --replace` then ended `full`, with no account left.

**Cause.** It made 32 accounts in one transaction, and each arc that lacked room asked for that of the whole request. The check allows far less.

**Fix.** A batch of accounts or grants that is told `full` is halved, down to one.

**Test.** `TestAccountsAndGrantsComeBackFewAtATimeWhereManyNeedTooMuchRoom` failed before.

**Cost.** Up to five refusals for each currency or member, near the quota. One account may then show the others' balance for a while, in a currency of any size.
