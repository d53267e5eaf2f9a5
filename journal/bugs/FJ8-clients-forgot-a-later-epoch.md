# FJ8: clients that remembered still accepted an older state (also FJ9)

**Fixed.** A tester of [R440](R440-clocks-restored-too.md)'s fix took every holder back past a handoff, or past a delete. Running and restarted clients then read old values.

**Cause.** What was seen counted only for a cohort that came later in the same history. And an absent key shows no height.

**Fix.** It counts for every cohort under the same anchor. A reader also asks for the last certificate after it finds a key absent.

**Tests.** `TestAWriterRefusesAnArcThatHasGoneBackToAnEarlierEpoch`, `TestAReaderThatHasSeenADeleteRefusesAnArcThatHasGoneBack`.

**Cost.** A client that leaked keys have deceived stays out of the true arc until a checkpoint moves its anchor, or its `.heights` folder is deleted.
