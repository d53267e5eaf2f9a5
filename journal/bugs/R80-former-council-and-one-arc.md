# R80: a former council's keys and one captured arc could take the ring

**Showed.** In a ring of four arcs, one arc's voters held a checkpoint signed by a steward who had left. Honest peers of other arcs adopted it. A steward did too, and it named a thief as her successor.

**Cause.** K11's fix took such a checkpoint on the word of any one cohort. Honest peers that took it were then witnesses in their own cohorts.

**Fix.** A peer needs the word of the arc that it lies in, and of every arc in which it votes. It asks those voters every 30 s, since by gossip alone 240 peers took up to six minutes, and now take under one. So no honest voter of an uncaptured arc can be the first there to adopt it. A steward needs a cohort's word from each half of the ring, since a captured arc lies in one half however it splits.
A leaked key can also sign any number of these, so a chain is searched for eight at most, and 4,096 verdicts are remembered.

**Tests.** `TestACapturedArcCannotSpreadAFormerCouncilsCheckpoint`, `TestOneArcCannotGiveAStewardAFormerCouncilsCheckpoint` and `TestAFormerCouncilsCheckpointsCostLittleToPassOver` failed before. `TestPeersThatMissedAFormerCouncilsCheckpointGetItFromTheirArcs` and `TestAStewardTakesAFormerCouncilsCheckpointFromBothHalvesOfTheRing` show that merging still works.

**Cost and limits.** If a change of council overtakes a revocation while that is still spreading, the arcs that had the change first never take the revocation, and the new council must revoke again. No peer can tell that from the attack.
Honest peers that lie in a captured arc and vote nowhere else can still be given the checkpoint, and count as liars from then on.
