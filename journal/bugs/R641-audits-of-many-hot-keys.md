# R641: a few reads of many hot keys time out

**Fixed.** A read of many keys, in several arcs, that transfers kept changing took seconds, and about one in fifty ended `unavailable` at the default timeout.

**Concerns** apps.

**Showed.** In the simulator, with 10 transfers a second among 8 accounts in 4 arcs, and one audit of all 8 straight after another. Over 12 seeds, 10 of 480 failed.

**Cause.** A vote that waited at the coordinator kept new intents off only those of its keys that were locked just then. With two hot keys in one arc, each was taken while it waited for the other,
until its 1.2 s ran out. Any transaction on several hot keys of one arc could starve so, and not only a read.

**Fix.** It keeps them off all its keys in that arc. Over 6 seeds the median audit fell from 2.5 s to 1.3, and the slowest of 240 took 2.7 s.

**Test.** `TestEveryAuditOfManyHotKeysFinishes`.
