# MS91: `health` saw only the coordinator's machine

**Fixed.** If an arc was slow because of its other voters' uplinks, disks or hosts, `health` and the status page blamed its load, or nothing.

**Cause.** `health` asks one holder of each arc, which knew only its own machine. And an arc that answered no write had no waits, so it was never among the slowest.

| Option | Verdict |
|---|---|
| `health` asks the slow arcs' voters | On paper. Most voters are behind routers, where it cannot reach them |
| The coordinator asks them when it is asked | On paper. Their answers take as long as the slow rounds, and `health` has by then asked another holder |
| **A voter whose own figures show a cause tells its coordinator,** every 5 s and at each new term | Built. A well ring sends nothing. Only what more than f voters say counts, so liars cannot raise a figure, but in an arc that saves no write |

**Wrong guess:** that a full uplink shows as delay. At 0.1 Mbit/s the queue was full from the first packet, so the least delay was measured through it, and voters read 1 to 17 ms. They lost 17 to 75% of their packets, which is now a sign too.
A coordinator's own loss is not: it read 60% in a well arc, from what it sent to the two slow voters that it did not need.

The first version named the collapse on 7 seeds of 8, and other changes of timing soon failed its test. The role moves so often there that no coordinator saw a long wait, and few reports get through.
Now every voter counts the wait since the last result, and one report is believed. These are the same seeds that it was mended on.

| Planted in 32 simulated peers, on 8 seeds | The slowest arc is named rightly |
|---|---|
| Nothing | 8 |
| Half have 0.1 Mbit/s, and arcs collapse | 8 |
| 60% have 0.25 Mbit/s; syncs of 300 ms; pauses | 8; 8; 8 |

**Tests.** `TestHealthNamesFullUplinksThoughTheCoordinatorsIsIdle`, `TestHealthNamesWhatSlowsOnlySomeVoters`, and those in `spent/strain_test.go`.
