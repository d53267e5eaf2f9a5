# DK1: a store that could not be read was never set aside (also FG2)

**Fixed.** A tester of disks flipped one bit of a table on btrfs. Every start then ended with `input/output error`.

**Cause.** btrfs checks data itself, and fails the read. Only bad bytes counted as damage.

**Fix.** A failed read leaves a mark in `data/`. The next start reads all of the store's files, and sets it aside if one fails again.

**Test.** `TestAStoreIsSetAsideOnlyIfTwoStartsCannotReadIt`.

**What failed.** A tester of the fix found that an unreadable `data.synced` still ended every start (FG2). The second start now replaces it, so the peer keeps its store and catches up before it votes: `TestAMarkThatTwoStartsCannotReadIsReplaced`.

**Cost.** That start reads the whole store. It was not measured.

**Not taken.** Acting on the first failure would cost a sound store for a loose cable.
