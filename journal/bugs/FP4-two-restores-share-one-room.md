# FP4: two restores at once in a full arc can both fail with a list removed

**Open.** Among full holders, two runs of `import --replace` that start together can both end `full` after they have removed a list. The app then has neither state, until one is run alone.

**Concerns** saved data.

**Found by** a tester of the fix for [FI2](FI2-a-restore-forgot-what-no-deletion-frees.md), on real peers, with no quota and no fault.

**Shows.** One restore was started twice within a second, in 2 rings of 4. Both runs ended partly done, and one of two lists had no items.
Since [padding is kept](FP1-an-interrupted-restore-gave-its-room-away.md), a third run finishes. Of 37 pairs, 3 both failed, and each was then finished so.

**Cause.** Both count the same keys as their room, and each turns a part of them into its own padding. `meltGrown` passes over a key that the other has taken, and ends short with no error.

**To try.** Let an import that ends short trade the other's padding, or let only one at a time hold room. Neither was tried. Stopping there would not do, since a list is gone by then.

**Test.** `TestOfTwoRestoresAmongFullHoldersOneFinishesOrNothingIsRemoved` is marked. It gives each run one of two lists, where the file needs the room of both.
