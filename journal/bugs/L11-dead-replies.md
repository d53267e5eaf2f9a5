# L11: a large value could not be read for minutes after a burst of gets

**Showed.** After 30 s of too many gets of 1 MB, none was answered for 70 s.

**Cause.** Replies waited, up to 36 MiB for each client, and never expired.

**Fix.** A message to a client that has not begun in 3 s is dropped. One that has begun is finished, or a slow reader could never get a large value.

**Tests.** `TestALargeValueCanBeReadAgainAfterABurstOfGets`, `TestRepliesThatWaitLongOnAConnectionAreDropped`.

**Cost.** One reply for each client may still be dead, so recovery takes as long as those need. During such a burst few gets are answered, as before.
