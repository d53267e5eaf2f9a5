# J40: seated copies take longer than their lines need

**Fixed** as to voters only: the slow copies are now part of E32. After a storm, voters that were seated while they copied can take twice as long as their own lines need. Their arc bears fewer absences meanwhile.

**Concerns** volunteers.

**Found by** [a run of `lanternfield`](../timing-first-contacts.md), where one copy took 250 s and needed 160.

**Showed.** One arc of 384 MB, with no standbys and 20 writes a second, loses a quarter of its 32 peers. On each of three seeds, 3 to 6 copies took 103 to 128 s, and needed 62.

**Cause.** Not traced. Here the receivers' downlinks add up to more than the holders' uplinks, and the check counts only the former. The large run may have another cause.

**Fix.** [No peer is seated without a copy](../one-rule-for-seats.md). Copies are no faster for that: with no standby left the seat still waits, which is [E32](E32-a-seat-without-a-vote.md).

**Test.** `TestAnArcSettlesWithNoVoterCopyingAfterAQuarterIsLost`.
