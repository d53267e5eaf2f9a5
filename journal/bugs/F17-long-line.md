# F17: importing one long list took minutes

**How it showed.** 64 MB on one line took 23 s of CPU, and a signal did nothing.

**Cause.** `bufio.Scanner` searched the whole line again after each 4 KiB.

**Fix.** `bufio.Reader.ReadBytes`, which is linear, and a look at the context for each line.

**Test.** `TestNoByteOfALongLineIsSearchedTwice` plants ends of lines in bytes that have been searched, and `TestOneLongListTakesNoMoreCopyingThanManyKeys` counts allocated bytes. They replace a comparison of real times.

**Cost.** None. A list is still held in memory whole.

**What failed.** Nothing else was tried.
