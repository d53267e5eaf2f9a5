# N1: one packet made a peer allocate 258 MB

**Showed.** A packet of 91 shards, each the last byte of a new 12 MiB message, took 258 MB and 60 ms, so a read-only device stopped any peer with 24 kB a second.

**Cause.** A message's first shard allocated a slot for every shard that it claimed.

**Fix.** An assembly keeps only the shards that have come, in a map, and works out a group's count from it.

**Tests.** `TestOnePacketTakesMemoryInProportionToItsSize`, and `TestAReadOnlyDeviceCannotStopAnArcWithAFewPackets` on real peers, which now counts bytes allocated and not seconds.

**Cost.** A map entry for each shard.
