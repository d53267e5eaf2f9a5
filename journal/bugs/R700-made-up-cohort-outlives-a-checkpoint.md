# R700: a cohort that retired keys made up outlived the checkpoint that retired them

**Fixed.** A running client or peer that had been shown such a cohort went on believing it after it got the checkpoint, and preferred it to the true one.
The [bound](../../docs/threat-model.md) counts only the cohorts since the newest checkpoint that a client knows, so that was a wrong answer within it.

**How it showed.** The [model of bridges](../bridges-model.md) refuted the variant `KEEP_BY_EPOCH`, and the directory turned out to follow that variant.

**Cause.** A checkpoint retired only cohorts of earlier epochs than its anchor. A forger picks the epoch.

**Fix.** A cohort stands only if its path passes through the newest anchor.
A true cohort whose path skips it is proved again, as for a new client. Paths keep the cohorts that checkpoints name, so that is rare.

**What would not do.** `Bypassed` makes a like test for recoveries, but excuses a path that skips over 1,500 epochs, and a forger can claim any number.
It also stops a holder, so it must not err toward "no", where forgetting a cohort costs one lookup.

**Tests.** `TestACheckpointEndsTrustInWhatRetiredKeysMadeUp`, and `TestACheckpointKeepsTheCohortsThatFollowItsAnchor`.
