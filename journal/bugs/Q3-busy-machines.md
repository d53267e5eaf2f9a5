# Q3: the role moved between equals, on some seeds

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

Four more failed on some seeds:

| Test | Cause | Now |
|---|---|---|
| `TestVotersWhoseGrudgesDiffer…` | A summons brought its victims the certificate that it meant to withhold. And the role may go back to a nearer voter as a grudge expires | It withholds those too. Every change in 11 minutes must be to a nearer voter, and none may come in the next 10 |
| `TestStormSettles/returning*` | It wanted the role given back, and its fakes have no pacemaker | Only voters that left may be nearer than the coordinator |
| `TestOfferOutlastsRestarts`, `TestAFounderThatHoldsNoArc…` | The product's: a peer never synced its offer, so a crash could lose it | Unchanged. The offer is synced |

**Cost.** A coordinator that dies while it spreads a large write is found by the ordinary timeout. After a stall, a voter gives its coordinator extra time for a few seconds longer.
