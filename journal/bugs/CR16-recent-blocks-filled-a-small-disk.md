# CR16: overwrites made a small disk `full`, with a quarter of its capacity stored

**Fixed.** A tester of the core overwrote 8 MB of values in eight arcs, on disks of 300 MB. A put of 5 bytes then got `full`.

**Cause.** Each arc keeps up to 32 MiB of recent blocks, which count towards no budget. They were dropped only long after the peer had said that it had no room.

**Fix.** The recent blocks of all arcs together take at most a quarter of what the store may offer, or what one arc's may. The arc that keeps most is pruned first.

**Test.** `TestTheRecentBlocksOfManyArcsDoNotFillASmallDisk`. The tester's script passed on ext4 and on btrfs.

**Cost.** If more than f voters have such disks, a holder that lags needs a copy sooner.
