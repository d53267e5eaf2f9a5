# R350: an arc was recovered on both sides of a cut

**Found by** a tester of the operator's tools, on real peers.

**Showed.** Three voters of seven were recovered while the other four were out of reach, and saved writes. A steward who had not heard of that then recovered the four.
Both runs said that every saved write is kept. The later checkpoint won, and the first cohort's writes were lost. Nobody passed `--accept-loss`.

**Cause.** f + 1 halted voters stop the old generation, but a cohort has room for two such sets. A steward refused only to undo a recovery that she had signed, and not to sign its rival.

**Fix.** A recovery needs more than half of the council, so some steward signs both of any two. She adds the first one's cohort to the second's draft, and it is weighed like
the incoming cohort of a handoff: the survivors must include more than f of its voters. That is checked before anyone is halted, at each signature, and against the live survivors at the last.

**Tests.** `cmd/ringcohort/two_recoveries_test.go`. `rivalRecoveries`, which two older tests use, now passes `--accept-loss`, since a steward of two can no longer make a rival without it.

**Cost.** A council whose threshold is half or less needs a further signature for a recovery, or `--accept-loss`. A steward who signed a draft that was never completed
needs `--accept-loss` if its survivors have died since. Drafts have two more optional members.

**What failed.** Asking for more survivors was worked out, and not built. A voter may give its statement and miss the checkpoint, and so count for both sides. Two sets then exclude each other only from 12 of 19, or more with standbys.

**Since.** Survivors remember drafts too ([KN13](KN13-restored-steward-recovers-twice.md)), since a steward who restores her directory forgets what she signed.
