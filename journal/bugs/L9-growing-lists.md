# L9: a long list that kept growing could not be read or watched (also T14)

**How it showed.** Beside 50 appends a second, `Get` of 10,000 items gave up and `Watch` gave nothing for good.

**Cause.** A reader started over whenever the version changed between pages, since it could not tell an append from a replace.

**Fix.** Under rules 5 a list's head has `Edited`, which changes with everything but an append, and a get that asks returns it as the list's mark. The client asks in every transaction that only reads. Pages with the same mark are cut to the first page's length. `client.ReadOn` is the one place that does so, for `Get`, `Watch`, Redis and backups.

**Test.** `growing_list_test.go`, `far_watch_test.go`, `TestAListsMarkChangesWithAllButAppends`.

**Cost.** Up to 9 bytes for each list. An arc on rules 4 behaves as before. A list of several pages that is edited more often than it can be read still gives `unavailable`, and its watch waits.

**What failed.** Counting items shows a removal, but not a replace. At first every get returned the mark. ringstress's `rolling` then broke `exactly_once`: an old client showed the mark as an item's id, and a new one's resend did not.
