# L2: writes that had timed out kept an arc down

**Showed.** 800 writes of 12 kB in 20 s, on 10 Mbit/s. From 30 to 60 s later, 17 of 152 small writes were saved. `home-import` never recovered from its flood.

**Cause.** Nothing dropped a write past its deadline. Voters relayed and timed all that they held, the coordinator had to take it, and each change of term sent it all again with a new life.

**Fix.** A write is dropped at its deadline (`mempool/expiry.go`), and a voter relays and times only a small window (`mempool/timing.go`). Dropping alone would let a censor wait out a
5 s deadline, so a timed entry outlives it, until the coordinator changes. So does one that is sent again after it, or has another arc's yes. A large write that dies in the queue is not spread.
Dropping those that *arrive* late too left a client with a slow clock without the verdict that corrects it (`TestAClientWithASlowClockCanBeginWithALargeWrite`).

**Tests.** `TestAnArcComesBackAfterABurstFromManyApps`, and `mempool/timing_test.go`. `home-import --peers 40` now answers 55% of its flood and every write after it, and keeps `serves`.

**Cost.** A client that can reach only other voters gets about 16 KiB through each for every commit.

**Left.** During a flood of eight times capacity from 24 apps, an arc on 10 Mbit/s saves about half of what it could carry, and changes term every 6 to 10 s. At 3 Mbit/s it saved nothing.
Both served everything again within 10 s of the flood's end (one seed each).
