# CR10: `status` told the only holders of saved writes that they were safe to stop

**Found by** a tester of the core, on real peers. [FD2](FD2-leave-waits-for-another-arc.md)'s warning caused it, and no release had it.

**Showed.** Four founders left for newcomers on slow lines. Twenty seconds after the handoff, each was told that it held nothing and could be stopped. The arc was then out, and `recover` refused.

**Cause.** The warning took any silent arc for one that the peer had never held. It did not look at released data.

**Fix.** While any release is unconfirmed, the warning says to keep the peer running.

**Test.** `TestALeaverWithTheLastCopyIsNotToldToStop`.

**Cost.** None.
