# N13: sending a datagram could stop the loop for 3 s

**Showed.** Packets for hosts on the same subnet that were off filled the socket's buffer.

**Cause.** A write waited on `EAGAIN`.

**Fix.** A full buffer loses the packet: at once on Linux, and after 2 ms elsewhere. The buffer is larger, where the system allows.

**Tests.** `TestHostsThatAreOffDoNotStopTheLoop`, which now asks that a write to a full buffer fail, in place of timing the loop.

**Cost.** Packets to live peers are lost while the buffer is full.
