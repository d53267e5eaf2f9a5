# PC6: a watch of a long list that was being edited gave nothing (also V24)

**Found by** a tester who checked a record against every promise, and a tester of everyday cases.

**Showed.** A watch of a queue of 5,000 items gave no state and no error in 45 s.

**Cause.** Each edit between two pages started the read again.

**Fix.** Such a pass still shows where the pages end, so a watch or a `Get` then reads them all in one request. Past 4 MiB that is refused. A watch then ends `too_large` after seven passes with no lull.

**Test.** `TestAWatchOfALongQueueGivesNewsWhileAWorkerTakesFromIt`.

**Cost.** Each state of such a list is fetched twice.
