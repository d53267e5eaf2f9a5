# OP11: `recover` gave up a second history without `--accept-loss`

**Showed.** Over f disks went back unnoticed, and an arc had two histories. `recover` kept the serving one, gave up a running holder's other one, and said that every saved write was kept.

**Found by** the author of OP6's fix, on real processes.

**Cause.** A holder that a fork had halted looked like one that an order had, so `recover` took the serving arc for one whose recovery was begun.

**Fix.** A holder's [testimony](../one-recovery.md) says whether it has met another history. The members are asked, and so is every other peer that the steward dials. One such word needs `--accept-loss`:
before anyone is halted, at each signature, and again at the last.

**Cost.** One liar can make a recovery need the flag. The refusal names it. A holder that the steward does not reach cannot be heard.

**Test.** `TestRecoverDoesNotCallTheChoiceOfOneHistoryLossless`.
