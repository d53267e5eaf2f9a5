# R357: `export --live` saved a list that never existed

**Found by** a tester of the clients, on real peers.

**Showed.** A list of several pages was rewritten with the same items, again and again. In 31 of 180 live exports it had its first items twice, and lacked the rest.

**Cause.** The first pass ignores whether a list's pages are of one instant, since later rounds read it again. A live export has none.

**Fix.** A live export starts such a list over, as `Get` does, and gives up after five tries.

**Test.** `TestALiveExportHoldsEachListAsItOnceWas`.

**Cost.** A live export is `unavailable` if a list of several pages is edited all the time. Before rules 5, appends count as edits.

**What failed.** Nothing else was tried.
