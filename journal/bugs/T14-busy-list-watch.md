# T14: a watch of a busy long list gave nothing

**How it showed.** 5,000 items and 50 appends a second gave no state and no error in 29 s.

**Cause.** That of L9.

**Fix.** That of [L9](L9-growing-lists.md).

**Test.** `TestAWatchOfABusyLongListGivesItsState`.

**Cost.** That of L9.

**What failed.** Nothing else was tried.
