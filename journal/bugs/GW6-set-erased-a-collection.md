# GW6: Redis's `SET` erased a collection

**Fixed.** A tester of the gateways inserted into a collection over HTTP, and sent `SET`, `SETEX` or `MSET` for its key. The reply was `OK` and the history was gone, though the manual promises `WRONGTYPE`.

Redis lets `SET` replace any type, so the gateway sent a delete and a put without reading. It now sends the put alone, which the arc refuses for any kind but a value. Then a draft reads the key.
If that draft loses to another write, the next one checks only the key's kind, by an op that a collection refuses. So a busy counter or list can still be set.

`TestASetDoesNotEraseACollection` shows it, and `TestAKeyThatOthersKeepWritingCanBeSet` guards the busy case.

A `SET` over a counter or a list takes three trips to the ring in place of one. One that shares a draft reads the old value too. Neither was timed.
A `MULTI` of only such writes as need no read is sent without one, so that it stays at one trip.
