# CL19: after an outage, one edit ended the watch of a list of over 4 MiB

**Found by** a tester of the clients, on real processes.

**Showed.** A gateway that watched 1,200 items of 4 kB was cut off for 70 s. One item was removed while it read the pages again, and the watch ended with `too_large`.

**Cause.** One count had both the reads that timed out and those that an edit tore. The outage used it up.

**Fix.** Torn reads have their own count. The watch gives up at the seventh in a row, as it does with no outage.

**Test.** `TestAWatchOfAHugeListGivesUpOnlyAfterManyEditedPasses`. Since [CL11](CL11-a-keys-watch-on-a-slow-line.md)'s longer timeouts, 70 s no longer showed it on real processes. A cut of 7 minutes did, and does not now.
