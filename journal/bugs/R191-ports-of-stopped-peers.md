# R191: a test could lose a stopped peer's port

**How it showed.** `TestRestoredDataIsNotTrustedAgainAfterARecovery` failed once, with "address already in use" as it restarted a peer.

**Cause.** `peertest` let the kernel pick its peers' ports. While a peer was stopped, any other test's connection could be given that port. Also, a child that another test is starting holds a copy of a socket that was just closed: beside eight loops that started programs, 9,217 of 20,000 listens on one port failed.

**Fix.** A ring takes its ports from the blocks that `FreePorts` uses, below the kernel's range, and holds them until it is closed. It waits up to 5 s for a port of its own that is still in use. The product is unchanged.

**Test.** `TestARingsPortsAreNeverGivenToOthers`, `TestAPeerRestartsThoughItsSocketsOutliveItForAMoment`.

**Cost.** None.

**What failed.** The blocks alone: a ring then failed to listen on a port that it had just found free.
