# M12: a full disk was not known as such on Windows

**Fixed.** A reader of the libraries found that Go maps none of Windows's codes to `ENOSPC`. A store there would fail at once, without waiting for room.

**Fix.** `safefile.IsFull` knows the three codes.

**Test.** `TestWindowsOwnCodeMeansAFullDiskThereAlone`. Nothing was run on Windows.

**Cost.** None.
