# R122: reads and transfers on a few busy keys kept refusing each other

This came with the fixes of T7 and [L5](L5-deadlock-waits.md). Nothing was lost, and no answer was wrong.

**How it showed.** One client sent 15 transfers and 15 reads of two keys a second, on 4 counters in a simulated ring of 14 peers and 4 arcs, for two minutes in which 8 peers were restarted.

| Seed | Timed out, of about 3,660 | After the fix | Mean wait of a read | After the fix |
|---|---|---|---|---|
| 1 | 86 | 0 | 0.85 s | 0.19 s |
| 2 | 196 | 0 | 1.73 s | 0.33 s |
| 3 | 1,158 | 0 | 4.13 s | 0.38 s |

**Cause.** Each transfer that a reader's lock turned away kept all further readers off that key, older ones too. They let go of their other keys and came back, so votes doubled.

**Fix.** A request makes that claim only from its fifth attempt. Going by its age did nearly as well, with 8 timeouts, but fails in an arc that is behind the one that dated it.

**Tests.** `TestAWriteKeepsReadersOffOnlyOnceItHasBeenRefusedOften` failed before. `TestAReadOnlyDeviceCannotStopWrites` now has transfers too: 35 of 35 are saved, 25 were before, and none is with no claim at all.

**Cost.** Against a reader that lies about its age, a transfer spends four attempts first.
