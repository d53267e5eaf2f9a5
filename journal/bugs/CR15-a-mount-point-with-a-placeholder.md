# CR15: one file under a mount point let a peer start without its disk

**Fixed.** A tester of the core linked `data/` to a mount point that held `NOT_MOUNTED`. With that disk away, the peer made a new store on the system's.

**Cause.** [PC18](PC18-a-link-to-an-empty-mount-point.md)'s fix refused only a folder with no name at all.

**Fix.** Only a peer's own files count.

**Test.** `TestADiskThatIsNotMountedIsNotTakenForDamage`.

**Cost.** None.
