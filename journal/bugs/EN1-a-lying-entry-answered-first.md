# EN1: a lying entry that answered first cost seconds

**Fixed.** With a twentieth of the peers lying, first writes' p99 was 2,478 ms, against 957 with none. No release had it.

**Cause.** The first good proof ends a lookup, and its sender's word on the coordinator and the addresses came with it. The other two entries' answers then counted as unasked, and were ignored.

**Fix.** Each entry that was asked is heeded once, however late. The p99 is then 1,003 ms.

**Tests.** `TestAnEntryThatAnswersFirstWithFalseAddressesIsCorrectedByTheNext` took 23 round trips before.
