# R69: limits on reads stopped exports on rules 4

**How it showed.** After a page that passed 170 MiB of another app's values, the next could not run for over 5 s. That is a page's timeout, and an export ends at its first error.
Voters also refused a round in which any read followed such a page, which a coordinator of the last release can send.

**Cause.** Under rules 4 a page ends only after 4,096 keys, whatever their size. Debts and the bound on a round assumed the short pages of rules 5.

**Fix.** One query owes at most 64 MiB, which is 2 s. A round's longest query does not count towards its bound.

**Tests.** `reads/long_pages_test.go`.

**Cost.** On rules 4 an app can have a long page read every 2 s, and a lying coordinator two in a round.

**What is left.** Scanners share one rate. A page can time out if more than two apps scan past large values in one arc at once on rules 4, or about 40 on rules 5. The export must then be run again.
