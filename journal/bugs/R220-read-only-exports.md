# R220: a read-only device cannot export an app in use

**Open.** A `--read-only` device's export of an app in use can exit 75, at a payment a second. Export with a file that may write to the whole app.

**Concerns** apps.

It is what is left of [T13](T13-live-exports.md) and [R91](R91-busy-large-values.md).

**How it shows.** With 5,000 accounts and a payment a second, its export exits 75 and writes nothing. The second release promised to bear 128 busy keys. The app's own file exports the same ledger, as does a device that may write to all of it.

**Cause.** It gets no snapshot, so a round succeeds only if every key that changes has been guessed.

**Test.** `TestADeviceThatMayOnlyReadExportsALedgerInUse`.

**What failed.** Both on paper. With holds, such a device could stop its app's writes. Pins that hold nothing back are found only in a gap of two commits between writes, so they too fall short of the promise, and they let it store copies and end its owner's pins.
