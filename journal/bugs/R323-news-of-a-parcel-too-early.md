# R323: a standby was sent whole blocks for a parcel that it had

**Found by** `TestTransactionAcrossArcsIsSpreadOnce`, once [R203](R203-large-transactions-collapse.md)'s fix had a transaction reach its arcs a few seconds apart. Peers moved 117 MB for one of 2 MiB, against 80.

**Cause.** A peer told its feeder once which parcels it had. A feeder in the later arc did not know the parcel yet, and dropped that word.

**Fix.** After each offer of a parcel, a peer tells again those that it has only told, and not dealt with. The test now moves 77 to 83 MB.

**Cost.** One small message for each offer and feeder.
