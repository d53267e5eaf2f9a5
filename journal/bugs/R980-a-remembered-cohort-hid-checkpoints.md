# R980: a remembered cohort could hide the checkpoint that retired it

**Fixed.** A client that begins with cohorts on disk also asks three of its seeds for checkpoints, and believes no proof until one has answered. It asks those outside the cohort first.
That answer takes fewer round trips than the proof, so a run is as fast as before.

**Concerns** apps.

**Cause.** Such a client went straight to the remembered holders, and met nobody else. If their keys had leaked, or they had captured the arc, a checkpoint changed nothing for it:
every later run read old values, and had writes confirmed that the ring never saw. A client that remembered no cohort was right.

The first fix took any peer's answer if a seed was known only by its address, as with `--via`. A retired voter could give it. Now only the peer that was reached there counts.

If no seed answers in four waits, about 3 s, the run goes by the checkpoints that it knows, as a long-running client does.

**Tests.** `TestARememberedCohortHidesNoCheckpointFromANewRun` and `TestARememberedCohortServesThoughEverySeedHasGone`.
