# ME1: one put by any app stopped an arc (also D1)

**Fixed.** A reader of the design found it, and a tester of members showed it. An app put a key in a group whose id was that of a member's record. Each coordinator in turn gave up its copy, and other apps could not write for 37 to 51 s.

**Cause.** A group's size and a member's spending had stored keys of one shape, built in two files. The sender picks a group's id, so one was decoded as the other.

**Fix.** `txn/keys.go` now builds every kind of key that shares a space. Under rules 7 the size of such a group has a longer key, and a size that rules 6 left in a spending's place counts as no spending.
Rules 6 cannot change, so a voter refuses to queue or relay any step that names such a group there (`txn/screen.go`). An intent that is already placed waits, and is resolved after the upgrade.

Moving every member's spending would have needed a migration of honest data. No blinded id has the mark, so this moves none.

**Tests.** `TestAGroupNamedLikeAMembersSpendingIsAGroupLikeAnyOther`, `TestAnIntentThatRules6CannotResolveEndsAfterTheUpgrade`, `TestNoTwoKindsOfStoredKeyMeetWhateverIDsASenderPicks`. Random traffic uses such groups too.

**Cost.** None that was measured.
