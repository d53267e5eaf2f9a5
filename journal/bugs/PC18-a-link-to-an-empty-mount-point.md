# PC18: a peer started although `data/` linked to a disk that was not mounted

**Fixed.** A checker of promises linked `data/` to the mount point itself. The peer made a new store there, on the system's disk.

**Cause.** Only a link to nothing was refused.

**Fix.** So is a link to an empty directory, if `data.synced` says that there was a store.

**Test.** `TestADiskThatIsNotMountedIsNotTakenForDamage`.

**Cost.** An owner who empties such a directory must delete `data.synced` too. The error says so.
