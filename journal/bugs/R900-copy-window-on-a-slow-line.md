# R900: a copy opens too many fetches on a slow line

**Fixed.** A peer that copied an arc over a 5 Mbit/s line could have 14 to 17 pieces under way, where 12 are meant, so the copy took longer. No data was at risk.

**Concerns** volunteers.

**How it was found.** The limit was tested on one seed. Expiry added an empty line to each manifest, which moved the simulated losses, and that seed went from 9 to 14.
On seeds 1 to 24 the window passed 12 in 15 runs without that line, and in 9 with it.

**Causes.** A trace of each piece showed three.

1. `unloaded`, a piece's time in the least window, was taken from any piece that *arrived* in that window. The last pieces of a window of eight do, so it rose from 1.8 to 3.4 s just when the line was full.
   It also fell to 23 ms when two pieces of one holder arrived together. Now it is a piece's whole time, and only one that travelled all the way in the least window can raise it.
2. Eight pieces that were barely prompt could double the window. Now it grows to one past the size at which the latest prompt piece would still have been prompt.
3. A late piece was excused if a prompt one overtook it, which on a full line happens to any piece that loses packets. Now the overtaker must take under 2 s, or 1.25 times `unloaded`.

**What failed.** Letting only large pieces widen the window left that seed at 14. Stopping growth once every holder is in use gave 13, and up to 14 on others.
The first guess was that four pieces are too many to measure `unloaded` with, but it is still measured with four. [The figures](../copy-speed.md#keeping-the-window-small) include the fix's cost with holders of mixed speeds.

**Test.** `TestTheWindowStaysSmallOnASlowLine`, in `internal/handoff`, has the same limit on eight seeds. It has seven holders; with 19, only the copy's time is tested.
