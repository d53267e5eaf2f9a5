# R214: a clock that was only a little slow was refused after a few sleeps

This came with the fix of [R67](R67-new-client-both-clocks.md). Nothing was lost.

**How it showed.** A machine whose clock was 8 minutes slow made one write with its own id, and slept for an hour, again and again. The third write was `unavailable`.

**Cause.** Each waking shows the clock's error as a jump. Jumps were summed for 18 minutes of waking time, and a call was charged the whole sum, though most of it had been seen before the call.

**Fix.** A call is charged only the jumps that were seen after it was made.

**Test.** `TestAClockThatIsALittleSlowPaysForNoSleep`.
