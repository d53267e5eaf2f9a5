# R440: two histories look alike to a client if the clocks go back with the homes

**Found by** the author of [R398](R398-seen-block-pruned.md)'s second fix, in the simulator. It is what that fix leaves.

**Shows.** Every home is restored from a backup that was made with all peers stopped, and their clocks go back too, as on machines that take the time from their disks.
A running client, whose last receipt is from the first term after the backup, is refused until the arc prunes that height. Then it is given the old value.

**Cause.** Both histories open a term at the same height, and the second's times span that of the client's block. Nothing else that a receipt proves outlasts the block.
One wrong clock is enough if it is that term's coordinator's.

**Open.** `TestAWriterRefusesAnArcWhoseClocksHaveGoneBackWithIt` shows it, and is marked. Set the clocks before starting restored peers. These were weighed, and not built:

| Way | Why not |
|---|---|
| Votes name their term's first block | The second release's clients could not decode a receipt |
| A holder tells the client that block | One liar could then shut the client out of a sound arc. Asking more than f voters adds a round to every client's first write in each term |
| Holders keep a short hash of every block | It grows with the writes, by megabytes a day in a busy arc, and every newcomer must fetch it |
