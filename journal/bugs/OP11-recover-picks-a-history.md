# OP11: `recover` gives up a second history without `--accept-loss`

**Open.** If over f disks went back unnoticed and an arc has two histories, `recover` can keep the serving one, give up a running holder's other one, and say that every saved write is kept.

**Concerns** saved data.

**Found by** the author of OP6's fix, on real processes.

**Cause.** By reading: a holder that a fork has halted looks like one that an order has, so `recover` takes the serving arc for one whose recovery was begun.

**To try.** Have a holder's answer to a cue say that it is forked, and then need `--accept-loss`.

**Test.** `TestRecoverDoesNotCallTheChoiceOfOneHistoryLossless`, marked.
