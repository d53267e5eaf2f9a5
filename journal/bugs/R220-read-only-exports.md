# R220: a read-only device cannot export an app in use

**Open.** A `--read-only` device cannot export an app that is in use. Use a `--backup` device.

**In full.** A `--read-only` device cannot export an app that is in use, and exits 75. A device from `device --backup` can.

**Concerns** apps.

It is what is left of [T13](T13-live-exports.md) and [R91](R91-busy-large-values.md).

**How it shows.** With 5,000 accounts and a payment a second, its export exits 75 and writes nothing. The second release promised to bear 128 busy keys. The app's own file exports the same ledger, as does a device that may write to all of it.

**Cause.** It gets no snapshot, so a round succeeds only if every key that changes has been guessed.

**Fix.** `ringcohort device --backup` makes a read-only card that may also pin the app, and borrow room for that. The app's signature covers the right, and cards without it keep their bytes. A failed export names the flag.

A plain `--read-only` card still gets no snapshot. A snapshot holds writes back, so any lost phone could otherwise stop its app.

**Tests.** `TestADeviceWithNoRightToSnapshotsExportsALedgerInUse` shows what is left. For the rest: `TestADeviceThatMayOnlyReadExportsALedgerInUse`, `TestOnlyItsAppsWordLetsAReadOnlyDevicePinAndItStillWritesNothing`.

**What failed.** Both on paper. With holds, such a device could stop its app's writes. Pins that hold nothing back are found only in a gap of two commits between writes, so they too fall short of the promise, and they let it store copies and end its owner's pins.
