# R440: two histories looked alike to a client if the clocks went back with the homes

**Fixed.** Under rules 6 a receipt names the first block of its term, and no two starts make the same one. This was what [R398](R398-seen-block-pruned.md)'s second fix left.

**Showed.** Every home was restored from a backup that was made with all peers stopped, and their clocks went back too, as on machines that take the time from their disks.
A running client, whose last receipt was from the first term after the backup, was refused until the arc pruned that height. Then it was given the old value.

**Cause.** Both histories open a term at the same height, and the second's times span that of the client's block. Nothing else that a receipt proved outlasted the block.

**Fix.** A vote that commits a block has the short hash of its term's first (`Commit.Opening`). The client repeats that in each request, and holders compare it with the milestone that they already keep.

That alone was not enough. Two first blocks of the same millisecond seemed too rare to matter, but a clock that is behind the arc's time does not date its blocks, so every such start made the very same one.
So a term's first block now has a `Salt`, from the nonce that its coordinator drew at its start.

Each new field is left out when zero, so older blocks, votes and receipts keep their bytes.

**Tests.** `TestAWriterRefusesAnArcWhoseClocksHaveGoneBackWithIt`, which was marked, `TestAWriterRefusesASecondStartFromTheSameDisksAndClocks` and `TestATermIsToldFromItsTwinByItsFirstBlock`.
No model changes: the field follows from the block that the vote names already.

**Cost.** Up to 10 bytes in a vote, in a request, and in a term's first block.

**Readers and restarts.** A client that had only read kept just a height, which the other history passed. One that restarted, or missed an epoch, kept nothing.
A reader that sees a later version now asks the coordinator for its last commit's certificate, at most once a second for each arc. That proves itself, so no vote has changed.
What was seen is kept by arc, and in a folder beside the client's memory. `TestAReaderRefusesAnArcThatHasGoneBackHoweverFarItGoesOn`, `TestARestartedReaderRefusesAnArcThatHasGoneBack` and `TestAWriterThatMissesWholeEpochsRefusesAnArcThatHasGoneBack` show those.
It costs that lookup, one check of a certificate, and a small file each second for each arc that has changed. `Close` can wait a round trip for the answer.

**What a client cannot remember** belongs to [K3](K3-old-disks.md), since every holder must have gone back too. A crash can lose the second after an arc's last record, and the files are not synced. A page keeps none.
Until the certificate comes, which takes up to a second and a round trip, a reader has only the height. So it has if the coordinator withholds that.

| Not taken | Why not |
|---|---|
| A holder tells the client that block | One liar could then shut the client out of a sound arc. Asking more than f voters adds a round to every client's first write in each term |
| Holders keep a short hash of every block | It grows with the writes, by megabytes a day in a busy arc, and every newcomer must fetch it |
