# DK1: a store that could not be read was never set aside

**Fixed.** A tester of disks flipped one bit of a table on btrfs. Every start then ended with `input/output error`.

**Cause.** btrfs checks data itself, and fails the read. Only bad bytes counted as damage.

**Fix.** A failed read leaves a mark in `data/`. The next start reads all of the store's files, and sets it aside if one fails again.

**Test.** `TestAStoreIsSetAsideOnlyIfTwoStartsCannotReadIt`.

**Cost.** That start reads the whole store. It was not measured.

**Not taken.** Acting on the first failure would cost a sound store for a loose cable.
