# DK6: a peer changed another peer's store before refusing it

**Fixed.** A tester of the promises saw its files rotate, though the manual says that nothing changes. The author of the fix found that such a store was even set aside, to be erased later, if it was marked as damaged.

**Cause.** Only the store's contents named its owner, so Pebble had to open it first.

**Fix.** An empty file in `data/` has the owner in its name, and is looked for before anything else.

**Test.** `TestAnotherPeersStoreIsLeftAsItWasThoughItIsDamaged`.

**Cost.** None. A store that version 0.4 wrote has no such file until its owner has run this release, and is refused as before.
