# SW1: a client waited for a coordinator that it knew to be silent

**Fixed.** A write took 680 to 1,040 ms, where one that meets a dead coordinator for the first time takes about 390.

**Cause.** A link says once that it has fallen silent. If no request was open for the arc just then, the client did not suspect the arc's coordinator. Its next request went to that peer alone, and waited for its own timer.

**Fix.** A request goes to a second voter at once if the coordinator's link failed over a second ago, and nothing has come from it since.

**Test.** `TestACoordinatorThatFellSilentBetweenCallsIsNotWaitedFor` took 685 ms before.

**What failed.** Without that second, a flood of reads deposed its coordinator on 2 seeds of 60, against none before and none now. A busy peer's link often falls silent for a moment.
