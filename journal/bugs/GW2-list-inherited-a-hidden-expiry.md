# GW2: a new Redis list inherited a hidden expiry (also V20)

**Fixed.** A tester of the gateways emptied a list that had a ttl, by a remove over HTTP or by a race of `LREM` and `LTRIM`. `EXISTS` gave 0, `RPUSH` gave 1, and the new item vanished when the old ttl passed.
`EXPIRE` on an emptied list replied 0, and set such a ttl all the same.

The ring keeps an empty list with its expiry, and Redis has none. A draft that pushes onto one now replaces it. `RPUSH` and `EXPIRE` on their own do not read, so their ops carry `wire.EmptyIsAbsent`,
and under rules 7 the arc leaves no expiry on a list that such an op finds empty. A member who may only post is denied, since that would clear the owner's ttl.

Reading first would have needed no new rule. But no op checks that a list has items without changing it, so each push would check the version, and pushes to one list would conflict.

`TestAScriptsNewListDoesNotInheritAnEmptiedOnesExpiry` and `TestWritesThatDoNotReadTakeAnEmptiedListForAbsent` show it. It adds no trip to the ring. An arc that is still on rules 6 ignores the mark until its rules rise.
