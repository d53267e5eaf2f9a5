# DK4: ended epochs' blocks filled the disks, so an empty ring said `full`

**Fixed.** A tester of disks overwrote one value of 1 MB through six handoffs, on disks of 200 MB, and deleted it. A put of 5 bytes then got `full`.

**Cause.** Each handoff kept up to 32 MiB of blocks for 10 minutes. Nothing that made room touched those.

**Fix.** When less is free than a quarter of what the store takes, or the store asks for room, a peer drops the blocks of every ended epoch whose successors work.
The certificates and milestones stay.

**Test.** `TestAnEndedEpochsBlocksDoNotMakeAnArcFull`.

**Cost.** A holder that missed the handoff must then copy what differs, in place of fetching blocks. That was not measured.
