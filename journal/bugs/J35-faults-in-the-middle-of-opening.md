# J35: a fault in the middle of opening left work running

**Fixed.** Second readers suspected three cases. The tests of the first two fail without their fixes.

| Case | Now | Test |
|---|---|---|
| A paused holding that faults as it is reopened starts two copies | the first is cancelled | `TestAPausedHoldingThatFaultsAsItReopensMakesOneCopy` |
| A finisher that faults half-made keeps its timers | they are closed | `TestAFinisherThatFaultsAsItStartsLeavesNoTimer` |
| `Status` parks if the store fails meanwhile | it cannot: all of it runs in `whileAlive`, which returns at the fault | `TestStatusReturnsIfTheStoreFailsDuringIt` |
