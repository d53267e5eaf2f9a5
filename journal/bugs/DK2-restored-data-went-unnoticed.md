# DK2: a restored `data/` went unnoticed once the numbers had started again

**Fixed.** A tester of disks wiped two peers' `data/` and `data.synced`, let them copy the arc, and later restored the old `data/`. Both voted at once, and a read proved an old value.

**Cause.** The mark held only a number. A new store counts from 1, so the old one was far ahead of it.

**Fix.** A store draws an id when it is made, when it finds lost writes, and when its mark has none. The mark holds it too, and ids that differ mean lost writes.

**Tests.** `TestRestoredDataIsNoticedThoughTheNumbersHaveStartedAgain`, `TestAMarkWithNoHistoryAccusesNobodyAndGetsOne`.

**Cost.** The mark is 12 bytes longer, and the store has one more key. The format stays at 3, since version 0.4 ignores both.
