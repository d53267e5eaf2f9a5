# R1662: copies slow writes by more than a tenth

While copies filled the voters' uplinks, the slowest writes could take twice as long. The goal is a tenth more. Nothing is lost.

**Concerns** apps.

**Shows.** Seven voters with 10 Mbit/s serve two newcomers, and the write p99 goes from 246 to 496 ms.
In `refill-short`, seed 4502, it is 451 ms when calm and 617 after the storm, while each peer sends 1.1 MB/s of copies. Dead voters have a part in that.

**Cause.** Not traced. A copy keeps a queue of 20 to 35 ms in each holder's uplink, and probes for more. It yields only once a write has waited half of a term's timeout, and then to 1 MiB/s, which is most of such a line.

**Fix.** Copies that no seat waits for [trickle](../trickle.md). One that a seat waits for still fills the uplinks and slows writes, which is open as [RV2](RV2-a-seats-copy-slows-writes.md).

**Test.** `TestCopiesRaiseTheWriteP99ByATenthAtMost`. Its seven founders had 19 seats, so its newcomers were copying for empty ones. It now has seven seats.
