# FH3: a transfer into an arc that reads but cannot write freezes the payer

**Open.** If over f of an arc's voters have hung disks, a client that keeps reading that arc can send it a transfer, which locks the payer's key in a sound arc until the outage ends.

**Concerns** apps.

**Found by** a tester of [TX1](TX1-a-late-transfer-froze-an-account.md)'s fix, on real processes.

**Cause.** A proved read spares a write its probe, and needs no disk.

**To try.** Count a read only if it shows a recent block.

**Failed.** Not counting reads makes a write just after one wait for a probe, which `TestAVoterAsksForWhatAProposalOnlyNames` does not allow.

**Test.** `TestNoIntentIsPlacedForAnArcThatOnlyReads`, marked.
