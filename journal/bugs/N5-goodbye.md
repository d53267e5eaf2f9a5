# N5: an app that said goodbye escaped eviction

**Showed.** It made a peer hold 512 MB, and a piece of a copy to an honest peer was dropped.

**Cause.** A retired link lived 4 s more, unseen by `evict`.

**Fix.** Retired links are kept in `lingering` until they close. Eviction sees them, and their number is bounded.

**Tests.** `TestAnAppThatSaysGoodbyeAndReadsNothingDoesNotStopCopiesToOthers`.

**Cost.** None.
