# MS91: `health` sees only the coordinator's uplink

**Open.** `health` cannot tell that an arc is slow because of its other voters' uplinks. Their own `status` can.

**In full.** If an arc is slow because its other voters' uplinks are full, `health` and the status page blame its load, or nothing. Each voter's own `status` shows its uplink.

**Concerns** stewards.

**Shows.** In a ring whose uplinks all have 1 Mbit/s, the slowest arc's rounds took 3.2 s while its coordinator sent for 11% of the time. `health` said that requests were turned away, and named the uplinks of the other three arcs.
The test had passed until changes to passing on a coordinator's role made that arc the slowest.

**Cause.** `health` asks one holder of each arc, which knows only its own machine. That the voters' uplinks held the rounds up is inferred from what was planted. No fix was tried: it needs the slow arc's voters to be asked too.

**Test.** `TestHealthNamesFullUplinksThoughTheCoordinatorsIsIdle` is marked. Once proposals went as shards, coordinators in that ring were no longer idle, so its assertion is back in `TestWhatIsPlantedIsNamedByTheTableAndByHealth`. The marked test now builds the case: half of the peers have 0.1 Mbit/s, an arc's rounds take 1.6 s, and `health` names no cause.
