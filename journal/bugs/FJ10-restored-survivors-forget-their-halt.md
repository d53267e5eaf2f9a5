# FJ10: survivors that went back to before their halt let the replaced generation serve

**Open.** A recovery is undone, and later writes are lost, if one survivor more is faulty than `recover` said that it bears. A survivor whose disk goes back counts as faulty.

**Past the bound.** A recovery can be undone by one faulty survivor more than `recover` says that it bears, and a survivor whose disk goes back to before its halt counts as one. With 4 survivors of 7, one such disk and one liar let the replaced cohort serve old values and confirm writes that are lost.

**Concerns** saved data.

**Found by** a tester of the fixes to recovery, on real processes.

**Showed.** Two of a recovery's four survivors went back to snapshots from before it, and met only the three voters that it left out. The replaced cohort served old values, and confirmed writes that were lost. That needed no `--accept-loss`.

**Cause.** A snapshot erases the halt. The voter [doubted its disk](K3-old-disks.md), but took the word of f + 1 seated voters, which those left out can be.

**Fixed in part.** Such a voter needs a seated majority, as a recovery counts one, so one of them would have halted. Failing that, every member must say that it has not halted.
It had been enough that each showed its copy, which a halted one does while the stewards are asking. `models/halts.pml` refutes that, f + 1, and any half.

**Tests.** `TestRestoredSurvivorsDoNotBringBackTheReplacedGeneration` fails without it. `TestRestoredSurvivorsServeNobodyBesideOnesThatHaveHalted` and `TestVotersRebootInTurnBesideADeadOne` guard what already held.

**Cost.** An arc that lacks a member waits for it once 10 voters of 19 have rebooted or are away together, and not 13. Five voters or more can still reboot in turn beside a dead one.
Four cannot: if the dead voter or the rebooted one has the last seat, the arc waits for `checkpoint --accept-outage`. Those two could have been recovered without loss, and the other two would see no difference.
An upgrade with no reboot raises no doubt.

| Also weighed, for four voters | Why not |
|---|---|
| Take the word of any two | It leaves the loss |
| Recover two of four only after a write-off | Every recovery of a small ring would need one, and a wrong one would leave the loss |
| Let the two vouch only in an outage's first minutes | A recovery takes seconds |

**What is left.** A liar makes up the seated majority that the restored voter needs. `TestARestoredSurvivorAndALiarDoNotBringBackTheReplacedGeneration` is marked.
To bear that, the voter would need a seated super-majority of others. Then an arc with f members dead would wait for the stewards after any one reboot. That was argued, and not built.
