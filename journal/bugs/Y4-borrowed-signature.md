# Y4: retired keys could borrow an honest voter's signature

**How it showed.** A voter that had missed a checkpoint believed a cohort that retired keys made up, and signed for it. With f liars that made f + 1 signatures of the checkpoint's cohort, and a client that had the checkpoint got a proved "not found" for a saved key.

**Cause.** Skipping epochs rests on an honest peer signing only for real cohorts, but a peer judged that by its own checkpoint.

**Fix.** A peer stores the last cohort that it voted in for each arc, and keeps it after the holding goes, until a checkpoint retires it. It believes a later cohort only if the path goes through that one, or more than f of its voters signed later links or named the goal themselves. One of those is honest and keeps the same rule, so a voter signs only for descendants of its seats. It never takes an earlier cohort for the present one.

**Test.** `TestRetiredKeysCannotBorrowAnHonestVotersSignature`, `TestAFormerVoterBelievesNoPathThatGoesRoundItsSeat`, `TestAFormerVoterFollowsEveryTruePath`.

**Cost.** One record for each arc, under `nv`. A former voter whose true path fails all three tests stays out of that arc until a later path passes or a checkpoint comes. That takes a path that skips its seat, and all but f of its fellow voters never signing or speaking again. Seats that ended before this release are not known, and a wiped peer counts among the f. See also [R11](R11-seats-in-two-halves.md), [R13](R13-untraced-results.md) and [R14](R14-voter-that-missed-its-seat.md), which is open.

**What failed.** Requiring the path to go through the held cohort would strand most peers that sleep, since holders drop the links that can be skipped. No rule for the client alone works: the links between a late checkpoint's anchor and its adoption are gone already.
