# TW3: an import dropped fields in silence

**Fixed.** A hand-made history gave each payment a `note`. The field is `note_base64`, so the import wrote the payments with none, and said nothing.

**Cause.** Lines were read strictly, but the JSON inside a record of members was not. A line also lost an `author` beside a counter or a list, and an item's `id`.

**Fix.** Each of those is refused before anything is written, with its line and field. A bad `expires_at`, which was told that it "must be an object", is now asked for an RFC 3339 time.

**Tests.** `TestNoFieldOfAMembersRecordIsDroppedInSilence` and `TestALineThatCannotBeKeptWholeSaysWhy`.
