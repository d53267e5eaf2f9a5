# CP1: many small writes fill a slow home's uplink queue

**Open.** Many callers that write 10 kB values over a slow uplink can delay everything in that home by seconds.

**In full.** If many callers write values of about 10 kB over a slow uplink with a deep buffer, everything in that home waits for seconds. Nothing is lost. Use fewer callers.

**Concerns** apps.

**Shows.** Sixteen callers on 1 Mbit/s keep a queue of 1.9 s.

**Cause.** A pacer measures a line within one train of packets, and such a write is too short a train. So [the fix of V43](V43-writes-fill-a-deep-buffer.md) never learns the line's rate.
Measuring across trains would take a client that has little to send, beside another program's upload, for one on a very slow line.

**Test.** `TestManySmallWritesKeepTheHomesQueueShort` is marked.
