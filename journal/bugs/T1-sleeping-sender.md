# T1: a write applied twice after its machine slept (also P1)

**How it showed.** One call took 30 twice when its machine slept for three hours between the write and its receipt.

**Cause.** A run was timed by the monotonic clock, which stands still in a suspend. On waking, the old attempt was too old, which the driver took for a slow clock. It signed a new one, under an id that the arc had forgotten.

**Fix.** T1, W1, W2, Y7 and T11 are one design, so it has one invariant, at the top of `commit/clock.go`: no attempt is valid after one of its arcs could
have forgotten its request. A call's age goes by whichever clock has counted more. A machine can resume with both clocks behind, so the
attempts of a call must also lie in one window of dates and in one era, which needs no clock at all. "Too old" now leaves doubt.
A call whose id the client drew may leave its window while nothing can have been applied, so a leap of the ring's time costs it nothing.

**Tests.** `TestAWriteFromAPhoneThatSleepsAppliesOnce`, `TestAWriteInFlightWhenItsMachineSleepsAppliesOnce`, and the seeded search
`TestAWriteAppliesOnceWhateverTheClocksDo` (`-once.seeds`). That fails at seed 0 on the old code, and passed 8,000 seeds on the new.

**Cost.** A write ends after 18 minutes, whatever its timeout. A call with the app's own id can end `unavailable` once after the ring's time has leapt.

**What failed, or is left.** The first window had only an upper end. The search broke it at seed 95: a resend was dated in a leap of three days, the clocks went back while its machine slept with both
clocks stopped, and the next attempt was "earlier" though hours had passed. Hence the lower end, and the era.

A resend whose machine stops both clocks before it is dated is in [R66](R66-both-clocks-stop.md).
