# SY3: after a flood, a standby began to catch up late

**Fixed.** Another app's writes were still a quarter slower 10 s after a flood, since a standby was fetching at a voter's full line.

**Concerns** apps.

**Cause.** A busy feeder ignores a standby. Each silence doubled the standby's wait, so it began 5 s after the flood had ended.

**Fix.** A standby does not back off. A slow line still gets its allowance.

**Test.** `TestOverloadIsRefusedEarlyAndEndsWithItsCause`, with many apps' writes: 447 ms became 358, against 354 before the flood. Over five seeds the mean only fell from 369 to 355 ms, and two were a little slower. The fetch itself still costs as much.
