# N17: finished answers were kept behind an unfinished one

**Showed.** An app that acknowledged one answer slowly made a peer keep 591 MB, and be charged 1 MB.

**Cause.** `begun` held every message, with its bytes, until all earlier ones finished.

**Fix.** `finish` drops the bytes, `begun` is swept whenever it has doubled, and an emptied queue gives its room back.

**Tests.** `TestAnswersThatHaveArrivedAreNotKept`.

**Cost.** None.
