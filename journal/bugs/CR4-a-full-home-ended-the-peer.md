# CR4: a full home on btrfs stopped a peer whose `data/` had room

**Fixed.** A tester of the core linked `data/` to a large disk, and had another program fill the home's. Every put failed, and the next start exited.

**Cause.** Each sync overwrites `data.synced` in the home, which takes room on btrfs. The only ballast was on the other disk.

**Fix.** If the two are on different devices, the store also holds `data.ballast` in the home, and gives that up first.

**Test.** `TestAFullHomeDoesNotStopAStoreOnAnotherDisk`.

**Cost.** 8 MiB in such a home.

**Not taken.** Going on without the mark would let a restored `data/` pass unnoticed.
