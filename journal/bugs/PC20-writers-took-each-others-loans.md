# PC20: writers at the quota took each other's loans

**Found by** the tester who checked the promises, on real peers.

**Showed.** With 0.5 MB left, four puts of 0.9 MB to four arcs all ran to their timeouts, again and again. None was told `full`, and the app's overhead grew by 1 MB.

**Cause.** Each search took what another had borrowed and not yet used. So each gained something, and began again.

**Fix.** A call that is refused again moves nothing until the other arcs have offered all that its arc says it lacks. If room was scarce, it first waits at random, and borrows nothing ahead.

**Test.** `TestWritersAtTheQuotaDoNotTakeEachOthersLoansForEver` failed before. These are the runs in which all four calls got the right verdict within 10 s:

| | None fits | One fits | Two fit |
|---|---|---|---|
| Before | 0 of 20 | 0 of 20 | 0 of 20 |
| Asking first | 10 of 10 | 1 of 10 | 6 of 10 |
| And nothing ahead | 10 | 2 | 8 |
| **And waiting** | 10 | 7 | 10 |

In the other three, the one that fitted was saved, and the rest timed out.

**Cost.** Near the quota a write may wait for four times as long as it has searched, or half of its time. Under rules 6 arcs state no need, so calls there only wait.
