# R29: a client whose clock is ahead starves on busy keys

Nothing was lost, and no answer was wrong. The calls timed out.

**How it shows.** Eight clients keep adding to two keys in two arcs, and a ninth reads both, 20 times, with a timeout of 5 s. These are the reads that were answered, over 8 seeds of `commit`'s simulated arcs.

| The reader | Answered, of 160 |
|---|---|
| has a true clock | 160 |
| is 10 s ahead | 112, and 94 at d6ef6ac |
| has a true clock, after a leap has settled | 93, and 91 without [R92](R92-waiter-in-a-standstill.md)'s fix |

On the tests' own seed, 3 s ahead costs nothing, and from 5 s to 40 s no read is answered.

**Cause.** Age settles a conflict, and a request's age is its client's idea of the arc's time (`Born`, in `commit/run.go`). Results correct that only when an attempt is early or late.
So a client that is ahead by more than its timeout is younger than each new rival for the whole call. While an arc's time stands still, every client runs ahead of it until it is corrected, each at its own moment: two were 55 s apart.

**Fix.** When an attempt is refused as busy, the request's `Born` becomes the furthest time that its arcs have certified, less the call's age, if that is over half a second earlier (`backdate`).
Taking off the age is what orders requests in a standstill. No rule changes, since senders have always stated their own ages.

**What failed.** Adding the time since each arc was last heard. In a standstill that made the reader young again, and 2 of 160 reads timed out.

**Cost.** None seen. A client that is behind still counts as older than it is.

**Tests.** `TestEachReadOfBusyKeysGetsItsTurnThoughItsClockIsFast` and `TestEachReadOfBusyKeysGetsItsTurnOnceALeapHasSettled` failed before. Each had all 800 reads answered over 40 seeds.
