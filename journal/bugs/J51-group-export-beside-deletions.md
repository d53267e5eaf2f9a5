# J51: a limited device cannot export its group while others see deletions

**Open.** `export --group` by a limited device exits 75 while the app keeps deleting other keys in that arc, even if the group is idle. The app's own file can export it.

**Concerns** apps.

**Found by** a review, as a suspicion.

**Cause.** Such a device gets no snapshot, so it needs two scans with no deletion between them. An arc counts deletions for the whole app.

**Test.** `TestALimitedDeviceExportsItsGroupWhileOthersSeeDeletions`.

**To try.** Go by the group's log of changes, which names its own deletions.
