# R321: after a slow spell, a write that was dropped once timed out

**Found by** the author of [R320](R320-old-blocks-read-for-each-request.md)'s fix, in the same trial. Half a minute after the overload a stall of a second or two still cost some writes, of which a third had never been sent again.

**Cause.** A peer that is 1.5 s behind drops requests without a word. A client sends again when its patience ends, and a few slow answers make that 5 s, which is the default timeout. Only a write that had already timed out shortened it.

**Fix.** A write's patience is at most a quarter of its life, or 1 s.

**Test.** `TestAWriteThatIsDroppedAfterASlowSpellIsSentAgainInTime`.

**Cost.** An arc that takes over 1.25 s for every write, and answers out of order, gets resends a few seconds sooner than it did.

**The trial.** Seven peers on two cores, and the clients on two others, of a machine that was otherwise very busy. Capacity came out at 1,900 to 2,700 writes a second. `-plan 0.6:10,3:40,0.6:35` is harsher than the trial.

| Code | Apps | Load afterwards | Goodput in the overload | Last failure, after it |
|---|---|---|---|---|
| before | 1 | 0.5 | 62% | 10 to 15 s |
| before | 1 | 0.6 | 74%, 73% | the relapse; 5 to 10 s |
| R320 | 1 | 0.6 | 95% | 20 writes at 25 to 35 s |
| R320 | 100 | 0.5 | 100% | 5 to 10 s |
| both | 1 | 0.6 | 75% | 15 to 20 s |
| both | 100 | 0.6 | 114% | 5 to 10 s |
| both, two runs each | 1 and 100 | 0.5 | 83 to 93% | 5 to 10 s: all four passed |

**Left.** The trial as it stands passed its one run before the fixes too. The runs that first failed had quiet cores and about twice this capacity, which was not tried again. Capacity is measured on an empty store, and compactions later take a seventh of the cores. In the run that needed 20 s, 0.6 of it was nearly all that the coordinator could then check.
