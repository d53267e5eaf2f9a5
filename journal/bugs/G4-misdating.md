# G4: a coordinator dated every write as late or early

**Showed.** It swung its blocks' times between 29 s ahead and 4 minutes behind. 0 of 20 writes were saved in 10 minutes.

**Cause.** Voters took any verdict for service.

**Fix.** Timing entries cannot catch this, since the liar can give out those receipts itself. Every voter sees the blocks, so it counts swings of their time against its own clock (`pacemaker/dating.go`).
Judging each verdict by the voter's clock was rejected: the client dates by the arc's time, so a liar can keep all of its attempts outside the voters' minute.
Under rules 5 voters also refuse a block with an entry behind 4 MiB of results, which would get a certified `wait`.

A second reading let an empty block make each leap, so that the block with the entries only kept its parent's time: 0 of 6 writes in 3 minutes. Every block that moves the time now counts.

**Tests.** `TestACoordinatorThatLeapsInEmptyBlocksIsReplaced`, `TestACoordinatorThatMisdatesEveryWriteIsReplaced`, `TestOnlyAClockThatKeepsSwingingCostsTheRole`, `TestVotersRefuseABlockWithAnEntryBehindAllTheResultsThatItMayHold`.
