# R191: a test could lose a stopped peer's port

**How it showed.** `TestRestoredDataIsNotTrustedAgainAfterARecovery` failed once, with "address already in use" as it restarted a peer.

**Cause.** `peertest` let the kernel pick its peers' ports. While a peer was stopped, any other test's connection could be given that port.

**Fix.** A ring takes its ports from the blocks that `FreePorts` uses, below the kernel's range, and holds them until it is closed. The product is unchanged.

**Test.** `TestARingsPortsAreNeverGivenToOthers`.

**Cost.** None.

**What failed.** Nothing else was tried.
