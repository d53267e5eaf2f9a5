# CL21: `Sorted` can fetch every changed value of a page's group

**Open.** A sorted page of keys that keep changing can be `unavailable` on a slow line. Ask for a smaller page.

**In full.** If over 128 of a sorted page's keys change while it is read, or other keys of its range keep changing, the call fetches all of the group's changed values. On a line slower than the writes it ends `unavailable`. A smaller page or a narrower prefix makes that rarer.

**Concerns** apps.

**Found by** a tester of the clients, on real peers. No release had this.

**Showed.** At 2 Mbit/s, beside 500 kB of other writes a second, a page of ten counters, of 1 kB, took up to 4.5 MB. After a cut, one call had not ended after 60 s and 15 MB.

**Cause.** Once a key of the page had changed, [TX2](TX2-half-a-transfer-in-a-sorted-page.md)'s fix fetched the group's changes with their values until it had caught up. Only resets were bounded.

**Fix.** `reread` follows names alone. If only keys that one transaction read have changed, the page is of that transaction's instant. If not, it reads the changed keys again in one, up to three times. Only then are all values fetched, so a page whose range keeps gaining keys still finishes on a fast line.

A caller with no deadline gets `unavailable` if changes are still to come four timeouts after the page was read. Fetching a group's names ends after 1,400 pages.

**Test.** `TestASortedPageOfBusyKeysFetchesNoOtherValues` and `TestSortedEndsThoughItsGroupChangesFasterThanItsLine` failed before. The tester's case now gives eight pages of eight, in under a second and 17 kB at most.
`TestASortedPageWithMoreBusyKeysThanOneReadTakesFetchesNoOtherValues` is marked.

**Cost.** Up to six more reads for a busy page. All changed values are still fetched if over 128 of a page's keys change, or other keys of its range change after each of the three tries. On a line slower than the writes, such a call ends `unavailable`. A gateway still finishes a call whose caller has left.
