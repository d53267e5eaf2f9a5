# R250: a voter past its room stayed behind for good

**How it showed.** In a test of [R12's fix](R12-junk-fills-holders.md), with no liar. One of four voters had a small budget, and was down while its arc grew to 88% of that. It never caught up,
not even after every key had been deleted, and the arc stopped when another voter died. Before that fix it caught up.

**Cause.** A holder past its room refused every fetched block with entries, so it never reached the deletes. One voter's lack of room does not make an arc `full`.

**Fix.** Past the room, a holder checks a fetched block's entries as a voter does, and runs the block if they pass. It asks for any lineage that they cite. That gives a captured arc nothing new, since
it can have the peer vote for such a block. A holder that does wait for room says so, in place of the warning that suggests `recover`.

**Tests.** `TestAVoterCatchesUpWithAnArcThatHasPassedItsRoom`, `TestAVoterPastItsRoomLearnsTheCohortsThatItsBlocksCite`.

**Cost.** Such a holder checks the signatures in the blocks that it fetches.

**An app that was revoked since.** [A reading](../reading-of-the-last-repairs.md) pointed out that its blocks failed the check, so the voter stayed behind and the arc stopped at the next death. For an hour after it adopts a checkpoint,
a holder now also checks by the checkpoints that it had before. It keeps those on its disk, so a restart changes nothing. Voters keep blocks for about half an hour, and after that the holder needs a copy anyway.
Ignoring revocations outright would let a captured arc fill disks with any key that was ever stolen. The cost is that it can for that hour, with a key that has just been revoked.
The tests are `TestAVoterPastItsRoomRunsTheBlocksOfAnAppThatWasRevokedSince` and `TestACapturedArcCannotPassItsRoomWithARevokedKey`.

**Left.** A block fails that check if nobody can prove a cohort that it cites any more. The holder then waits for room, as in [R252](R252-no-copy-past-the-room.md).
Signed blocks have [no end](R331-signed-writes-pass-the-room.md). One was tried, and [left a voter behind again](R400-small-voter-stops.md).
