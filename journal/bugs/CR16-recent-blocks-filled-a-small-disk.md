# CR16: overwrites made a small disk `full`, with a quarter of its capacity stored

**Fixed.** A tester of the core overwrote 8 MB of values in eight arcs, on disks of 300 MB. A put of 5 bytes then got `full`.

**Cause.** Each arc keeps up to 32 MiB of recent blocks, which count towards no budget. They were dropped only long after the peer had said that it had no room.
The tester then showed it with one arc. Overwritten values were purged only every 30 s, and what a compaction took for a moment counted against the room that is offered.

**Fix.** The recent blocks of all arcs together take at most a quarter of what the store may offer, or what one arc's may. The arc that keeps most is pruned first.
A store that is mostly waste is purged as soon as it takes two thirds of its room. A compaction's files count as working room.

**Tests.** `TestTheRecentBlocksOfManyArcsDoNotFillASmallDisk`, `TestOverwrittenValuesArePurgedBeforeTheyFillASmallDisk`, `TestTablesThatAwaitDeletionLessenNoOffer`. The tester's script passed on ext4, with eight arcs and twice with one. On btrfs it was run, and passed, with only the bound on blocks.

**Cost.** If more than f voters have such disks, a holder that lags needs a copy sooner. Such a store is rewritten whenever blocks of a sixteenth of its size have come.
