# FH3: a transfer into an arc that read but could not write froze the payer

**Found by** a tester of [TX1](TX1-a-late-transfer-froze-an-account.md)'s fix, on real processes.

**Shows.** Two of an arc's four voters had hung disks. A gateway kept reading there, and then sent it a transfer, which locked the payer in a sound arc.

**Cause.** A proved read had been made to spare a write its probe, and a read needs no disk.

**Fix.** That is undone. It had also taken a ring that was short of CPU from 7.9 s to 10.2 s to recover from a cut.

**Test.** `TestATransferIntoAnArcThatOnlyReadsLeavesThePayerFree`.

**Cost.** A write across arcs probes them even just after a read. `TestAVoterAsksForWhatAProposalOnlyNames` times a voter's question, and its first call took 642 ms with the probes, so its set-up now writes to each arc.
