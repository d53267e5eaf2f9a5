# RU2: after an upgrade, an idle arc's changes kept an expired key

**Found by** a tester of upgrades, by reading. It was then shown in a test of one arc.

**Showed.** A group had 10,000 ttls from rules 6. After the upgrade, its last page of changes left out a key that had expired.

**Cause.** [PC4](PC4-a-fresh-copy-kept-expired-keys.md)'s list of expiries is built by blocks, and an idle arc has none.

**Fix.** Until the list is whole, a last page of a group with over 2,048 ttls waits, and asks for a block. Both halves of a split know that it is whole.

**Test.** `TestALastPageHasAnIdleArcListTheTTLsOfEarlierRules` failed before.

**Cost.** Once after the upgrade, such a page waits one block for each 8,192 ttls in its arc.
