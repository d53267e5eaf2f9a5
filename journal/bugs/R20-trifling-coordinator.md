# R20: a coordinator kept a dead voter seated by making only trifling changes

**How it showed.** A standby kept changing whether it accepted connections. The coordinator proposed q - 1 honest reports and its own, which named only that. The dead voter fell one report short in every epoch.

**Cause.** Each new epoch gave the coordinator its time again.

**Fix.** A voter that has reported a successor for the same voter in two epochs running, and still finds it seated, asks for the next coordinator.

**Test.** `TestACoordinatorCannotKeepADeadVoterByMakingOnlyTrifles`.

**Cost.** An honest coordinator could lose the role that way, if more than f voters were ahead of the rest twice running.
