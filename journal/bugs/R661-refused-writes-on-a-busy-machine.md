# R661: refused writes could use up a full disk on a busy machine

**Fixed.** `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` failed when CPU was short. Two copies under the race detector on two shared cores showed two causes.

**In the store.** A peer exited for lack of room. A trace of its 77 MiB showed up to 35 MiB of blocks, 19 MiB of logs, and then a compaction of all those blocks,
whose 30 MiB of old tables Pebble deletes on a goroutine that may run late. Now:

- a write that finds no room waits for what is on its way back;
- a small store asks its peer to drop blocks as soon as its working room is dented, and not once a quarter is gone;
- logs that wait for reuse lend the compaction their room.

The last at first made things worse: the lent room hid the dent, and the least room seen fell from 10 MiB to 8. Room that the logs will take again no longer counts, and the least seen in six runs was 19 MiB.

**In the test.** It sent 4 MiB with a timeout of 1.5 s, made for another test's small writes. On those cores one such write took up to 3.5 s, so no number of tries could succeed.
The test keeps that timeout, and CI gives it free cores ([R778](R778-doubled-timeouts.md)).

**Tests.** That one, `TestAWriteWaitsForRoomThatIsOnItsWayBack` and `TestTheOwnerIsAskedForRoomWhileAllTablesCanStillBeRewritten`.
