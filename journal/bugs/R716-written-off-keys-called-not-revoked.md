# R716: a steward was told that a voter was not revoked, while a stopped peer held the write-off

**Fixed.** She had dropped an unpublished recovery, and with it a write-off that one survivor had stored. The voter was revoked as soon as that survivor came back.
She cannot know what an absent peer has, and the message now says so.

**Test.** `TestAnUnpublishedRecoveryDoesNotUndoWhatReturningVotersSaved`.
