# OV1: the window of blocks grew while they were late

**Fixed,** and never released. After a pause, or under a slow coordinator, an arc could send ever larger blocks and collapse.

**Found by** the simulator, with pauses: the window grew from 32 to 782 kB while rounds took 2.5 s.

**Cause.** An empty block that committed just after some late ones was itself quick, and took the credit for their bytes.

**Fix.** Only a flight that carries an eighth of the work done in its time sizes the [window](../overload-feedback.md).

**Test.** `TestALittleWorkTakesNoCreditForWhatEndsJustBeforeIt`.
