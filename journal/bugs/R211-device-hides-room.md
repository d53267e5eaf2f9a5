# R211: a device could put most of an app's quota out of reach for good

This came with the fix of [T12](T12-quota-by-width.md).

**How it showed.** A device of one group could lend seven eighths of every share to any arc, from groups of its own choice. Revoking it brought nothing back.

**Cause.** An ask listed only the loans of the group that was asked, and clients ask only the lenders that they share. A device's groups did not bound its loans.

**Fix.** Each arc lists all the loans that it has made for an app, and any ask gets eight of them, from a random place (`someLoans`). So room that is not in use comes back, whoever moved it.
A device of a few groups may only borrow for those, or repay. A recount now also deletes the parent's counts of loans, which used to stay for ever.

**Test.** `TestRoomThatADeviceTookAndDoesNotUseComesBack`.

**Cost.** A further record of about 100 bytes for each loan, which is not charged. A device can still use the quota up by storing that much in its own groups, as it always could in a ring of one arc.
