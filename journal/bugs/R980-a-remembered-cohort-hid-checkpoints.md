# R980: a remembered cohort could hide the checkpoint that retired it

**Fixed.** A client that begins with cohorts on disk also asks three of its seeds for checkpoints, and believes no proof until one has answered. It asks those outside the cohort first.
That answer takes fewer round trips than the proof, so a run is as fast as before.

**Concerns** apps.

**Cause.** Such a client went straight to the remembered holders, and met nobody else. If their keys had leaked, or they had captured the arc, a checkpoint changed nothing for it:
every later run read old values, and had writes confirmed that the ring never saw. A client that remembered no cohort was right.

The first fix took any peer's answer if a seed was known only by its address, as with `--via`. A retired voter could give it. Now only the peer that was reached there counts.

The run used to go on if no seed had answered in 3 s. It now asks them all, and serves nothing until one does, as a first contact would. Like that, it can be misled if the only seeds that answer are retired voters.

**Cost.** A client whose seeds have all gone is refused, though it remembers a live cohort.

**Tests.** `TestARememberedCohortHidesNoCheckpointFromANewRun` and `TestARememberedCohortServesOnlyOnceASeedHasAnswered`.
