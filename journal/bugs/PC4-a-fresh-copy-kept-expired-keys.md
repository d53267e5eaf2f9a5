# PC4: a fresh copy of a group with many ttls kept expired keys

**Fixed.** The tester who checked the promises polled the changes of a group with 6,000 long ttls and 60 short ones. About 25 of those stayed in the copy for over 1.5 s, and one for 5.5 s.

**Cause.** The fix of [R1140](R1140-changes-keep-an-expired-key.md) looked at only 2,048 of a group's expiries, which lie in order of name.

**Fix.** Under rules 7 a group also lists its expiries in order of time, and a last page looks at the start of that list (`txn/due.go`). An upgraded arc lists its earlier ttls, 8,192 in each block.

**Tests.** `TestALastPageWaitsForAnOverdueKeyAmongAnyNumberOfTTLs`.

**Cost.** Each key of a group that has a ttl takes 67 bytes more, and each change of its expiry two more reads and writes. The time was not measured.

**Rejected.** One soonest expiry in the group's record needs all of them read again after each lapse. Reading them all at each poll costs 70 bytes a key, on every voter.
