# R440: two histories looked alike to a client if the clocks went back with the homes

**Open.** After an arc has [gone back unnoticed](K3-old-disks.md), a client that has only read, or has been restarted, accepts older values than it has seen.

**Concerns** saved data.

**Fixed in part.** Under rules 6 a receipt names the first block of its term, and no two starts make the same one. This was what [R398](R398-seen-block-pruned.md)'s second fix left.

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

**What is left.** Only a client that holds a receipt from the lost history can tell. One that has only read, or has been restarted, keeps nothing to compare, and a new one could have nothing. A snapshot that includes a running machine's memory resumes
the same term, which only its times then tell apart. Each also needs disks that go back unnoticed ([K3](K3-old-disks.md)).
`TestAReaderRefusesAnArcThatHasGoneBackHoweverFarItGoesOn` is marked. To try: have the answers to reads name their term's first block too, and keep that in the client's memory file.

| Not taken | Why not |
|---|---|
| A holder tells the client that block | One liar could then shut the client out of a sound arc. Asking more than f voters adds a round to every client's first write in each term |
| Holders keep a short hash of every block | It grows with the writes, by megabytes a day in a busy arc, and every newcomer must fetch it |
