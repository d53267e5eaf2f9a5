# FK2: a voter on a full disk exited, and did so at each start

**Fixed.** A tester of [CR7b](CR7b-blocks-past-the-disks-end.md)'s fix filled one voter's disk with another file, and went on writing. That voter refused blocks, and still exited. Its claim of no room then lapsed, so a second full disk could put the arc out.

**Cause.** Traced on four real peers. The voter stopped at 29 MiB, fell behind, and began a copy, which took all of that. Copies never asked how much was left. They went by the disk's size when it last had room, and not at all for values that replace others, which take room until the copy ends.
Behind that lay the cause of the whole kind: a write that found no room ended the process.

**Fix.** A full disk is now a disk that hangs, and never a fault.

| Who needs room | What it does without |
|---|---|
| A block, or a piece of a copy | is not taken. Both ask `Store.Bears`, which now counts the writes that wait in memory. Its limit also shrank with the room, to about 3 MB for a small store, and now stays at 16 MiB or more |
| A compaction | leaves 2 MiB of the ballast, and gives up. One that waited would hold the last room for good |
| The log, a flush, or a start | waits. The log and `status` say why, and SIGTERM still ends the peer |

With the tester's case, the voter stayed up through a restart, the second full disk made the arc `full`, and the voter caught up by itself once the file was gone.

**Tests.** `TestAReplacementWaitsAtTheDisksEndThoughItsArcDoesNotGrow`, `TestACompactionThatLacksRoomLeavesTheLastOfItToTheLog`, `TestAStoreWaitsOnAFullDiskAlsoAtItsStartAndThenGoesOn`, `TestAPeerThatIsStartedOnAFullDiskRunsOnceThereIsRoom`.

**Cost.** A supervisor no longer sees an exit. A peer that waits takes 20 s to stop, and `status` cannot reach one that waits at its start. A purge that lacks room leaves deleted values until a later one. A compaction that gave up is tried again every 10 minutes.
An embedded peer still stops after 30 s, since its app can be told. A sync that itself reports a full disk, as on some shares, still ends the peer, and the next start waits.

**Not taken.** [Waiting was rejected once](../room-on-other-file-systems.md), since such a peer could neither stop nor say why. It can do both since KN17 and R491.
