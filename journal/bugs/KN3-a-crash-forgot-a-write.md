# KN3: a crashed client's next run missed its write (also GW7, CL3)

**Found by** testers of old suspicions, of gateways and of clients.

**Showed.** A gateway was killed while its uplink was down. Restarted, it read 0, so the app repeated its add of 100, and the counter ended at 200. A quick restart did the same, and so did a page's reload.

**Cause.** Only `Close` stored the writes that might still apply.

**Fix.** No attempt is signed until [a note of it](../telling-outcomes.md) is synced. A page waits for IndexedDB's commit. The note goes once its writes are settled.

**Tests.** `TestACrashForgetsNoWriteThatMayStillApply`, and "a write is in IndexedDB before it leaves" in TypeScript.

**Cost.** On a busy machine, a lone put to a local ring went from 6 ms to 12 ms. 200 writers did 3,450 to 3,590 a second, and 2,840 to 3,660 with no memory.
A client that starts beside a running one withdraws that one's attempts on the keys that it uses, which are then tried again. A disk that hangs makes writes `unavailable`.
