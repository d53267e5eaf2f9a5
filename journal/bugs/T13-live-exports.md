# T13: an ordinary live app could not be exported at one instant

**How it showed.** Export gave up on 50,000 accounts at three payments a second, on an app that kept deleting keys, and on five values of 1 MiB that kept changing (ringstress's `busykeys`).

**Cause.** A round succeeded only if every key that changed during its scan had been guessed beforehand, and fitted one transaction.

**Fix.** Snapshots, under rules 5: `txn/pin.go`, `txn/kept.go` and package `snapshot`. Every arc holds the app's writes back and pins its state when the app's intents have ended. When all have, they are released, and copy each head or item
before its first change. A step is an ordinary signed write with a new op, so the request's memo stops replays, and pages are ordinary proved reads that name the pin. The copies are part of the arc's state, and so pass through handoffs.
The export reads everything first, as before, so a pin lasts for one scan and an idle app gets none. The old rounds remain for arcs with older rules, read-only devices and apps with no room.

**Test.** `TestALiveLedgerCanBeExported` and `TestASnapshotIsOfOneInstantWhileWritersRace`, on real peers, and `txn/pin_test.go`. The first replaces two tests on a map, which has no pins: it has their heaviest load, and makes and deletes a key in every payment.

**Cost.** A hold of about two commits for the app's writers, or of 2 to 30 s if the reader dies in it. The copies count against the quota. Each block reads one more record for each app that writes. One new op.
With 12 peers on loopback and 30 writers, no write took over 0.33 s during six exports, or 2.3 s with 1.8 s added to each hold. The hold grows with the number of arcs: see [the second reading](../breaking-backups.md).

**What failed.** On paper: a store's own snapshot at a pinned height is lost in a restart or a handoff, cannot be charged, and gives no cut across arcs. Pins without a hold can have one write and miss an earlier one in another arc.
Read-only devices get no pin, since they could then stall the writers ([R220](R220-read-only-exports.md)).
