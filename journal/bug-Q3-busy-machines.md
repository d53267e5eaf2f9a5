# The role moved between equals, on some seeds

**Showed.** With every machine stalling, 8 seeds of 20 changed coordinator. So did 4 of 20 while a large write spread past lying helpers.

**Cause.** Four measures were wrong.

| Measure | Fault | Fix |
|---|---|---|
| A voter's own lateness | It read near zero on a machine that was stopped 80% of the time. Alarms that rang on time between stalls outweighed the rest, and then it was no longer sampled | It falls with time, not with each alarm, and is sampled for 3 s after a slow turn |
| The coordinator's uplink | Stalls passed for a slow line | It is not judged while the machine runs late |
| An heir's uplink | If only the bare bursts met a queue, the padding seemed to take no time | The link's usual round trip caps the bare one |
| Silence | An answer waited behind the pieces of a 4 MiB write | It does not count while a parcel spreads |

**Tests.** `TestBusyMachinesKeepTheirCoordinatorOnEverySeed`, and `TestLyingHelpersOnlyDelayALargeWrite` with `RINGCOHORT_TEST_SHIFT`.

Two tests' set-ups were at fault. One expected a new coordinator after a read, which any voter can serve. In the other the halves of a split split again at once.

**Left.** `TestVotersWhoseGrudgesDiffer…` fails on 3 seeds of 20: twice the role goes back to the nearest voter as a grudge expires, as designed, and once only two of its three victims complain.
`TestStormSettles/returning*` wants a pacemaker that its fakes lack. `TestOfferOutlastsRestarts` and `TestAFounderThatHoldsNoArc…` still fail on some seeds, and are not traced.

**Cost.** A coordinator that dies while it spreads a large write is found by the ordinary timeout. After a stall, a voter gives its coordinator extra time for a few seconds longer.
