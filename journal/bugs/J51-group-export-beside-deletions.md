# J51: a limited device could not export its group while others saw deletions

**Found by** a review, as a suspicion.

**Showed.** `export --group` by a limited device exited 75 while the app kept deleting other keys in that arc, though the group was idle.

**Cause.** Such a device gets no snapshot, so it needs two scans with no deletion between them. An arc counts deletions for the whole app.

**Fix.** Once it is refused a snapshot, it follows the group's log of changes. A round also succeeds if that names only keys which the round read in one transaction.

**Tests.** `TestALimitedDeviceExportsItsGroupWhileOthersSeeDeletions` failed before. `TestAGroupsLogShowsAKeyThatCameAndWent`.

**Cost.** One more listing of the group, in that case alone.
