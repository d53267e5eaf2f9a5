# FO1: a restart between a recovery's signatures left the recovered arc waiting for another

**Found by** a tester of the fixes of [FN2](FN2-a-stopped-voter-ends-the-wait.md) and [OP30](OP30-an-accepted-outage-repeated-versions.md), which caused it, on real processes.

**Showed.** Four disks went back, and the stewards ran `recover --accept-loss`. Three survivors restarted before the last signature. The new generation refused everything until a second recovery, 2 times of 2.

**Cause.** A survivor ends its doubt if the stewards drafted the new cohort since it started, which it remembers only in memory. After a restart it still knew its disk to be old, and only a recovery ends that.

**Fix.** A halted survivor stores that its return has been answered, when it obeys the cue to settle. It still doubts its disk after a restart, so the new generation waits for its members, as after a power cut.
The rule by which a voter is seated is unchanged, and a halted one never votes in the old generation.

**Test.** `TestSurvivorsWithOldDisksMayRestartWhileTheStewardsSign` failed before.

**Cost.** A restart no longer stops [CR20](CR20-a-generation-starts-twice.md).
