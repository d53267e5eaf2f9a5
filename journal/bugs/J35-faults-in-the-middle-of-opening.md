# J35: a fault in the middle of opening left work running

**Fixed.** Second readers suspected three cases. All were judged by reading, and none has a test of its own.

| Case | Now |
|---|---|
| A paused holding that faults as it is reopened starts two copies | the first is cancelled |
| A finisher that faults half-made keeps its timers | they are closed |
| `Status` parks if the store fails meanwhile | it cannot: all of it runs in `whileAlive`, which returns at the fault |
