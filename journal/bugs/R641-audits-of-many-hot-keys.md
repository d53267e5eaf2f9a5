# R641: a few reads of many hot keys time out

**Open.** A read of many keys, in several arcs, that transfers keep changing takes seconds, and about one in fifty ends `unavailable` at the default timeout. Retry it, or give it longer.

**Concerns** apps.

**Showed.** In the simulator, with 10 transfers a second among 8 accounts in 4 arcs, and one audit of all 8 straight after another. Over 12 seeds, 10 of 480 failed. As many failed before [reads went without locks](../reads-without-locks.md).

**Cause.** Such keys never rest, so the read locks them, and waits its turn among the transfers. Why some wait over 5 s was not traced.

**Test.** `TestEveryAuditOfManyHotKeysFinishes`, marked.
