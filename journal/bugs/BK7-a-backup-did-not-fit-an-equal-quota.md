# BK7: a backup did not fit the quota that it was made under

**Fixed.** A tester of backups filled a quota with two groups in two arcs. In a new app they shared an arc, and the import was `full` after 191 keys of 198.

**Cause.** An arc keeps an eighth of its share, and a restore's margin freed only a sixteenth.

**Fix.** Under rules 7 a restore may borrow the whole share.

**Tests.** `TestARestoreMayBorrowAllOfAnEmptyArcsShare`.

**Cost.** After such a restore, a write to the lender must borrow first.
