# A second look at the fixes for coordinators

All runs were simulated. No real peer of the second release took part.

| Fix | Tried | Result |
|---|---|---|
| G1 | Voters split across two to five terms; cohorts of two releases | It stopped arcs: [R230](bugs/R230-voters-split-across-terms.md), fixed |
| G1 | Reading all that computes with terms | [R232](bugs/R232-the-last-term.md), fixed. R32's milestones are kept for each term that commits, whatever its number, so their reach is unchanged |
| R143 | Three and six liars that say "overloaded", at 1 to 50 writes a second | [R231](bugs/R231-liars-that-say-overloaded.md), fixed. By reading, one such voter can still cut a client's spare waiting writes from 32 to 8 |
| R140, R141 | An app that sends an honest coordinator on 3 or 10 Mbit/s more than it can save, at 100 kB to 4 MiB, beside another's small writes | Seven loads cost no failover and no small write. A heavier one did, as before the fixes: [R233](bugs/R233-one-megabit.md), open |
| R141 | Censors of 2 and 4 MiB | With a timeout of 30 s the next write is saved after 54 to 104 s. With 5 s, never: [R147](bugs/R147-large-writes-too-late.md) |
| R142 | 1 Mbit/s, with 4, 7 and 19 voters | R233 |
| G1, R50, R140 to R142, R144 to R146 | Taking each out | Their tests fail, but for those of R144 and R145, which now have their own. R146's fails only on some seeds, the default among them |
| R50, R144 to R146, and the synced offer of Q3 | Otherwise only read | Nothing found |

| Changed test | Verdict |
|---|---|
| `TestCardThatExpires…`, `TestUncertifiedBlocks…`, the searching liar's `renewFor` | The same demand, in the new numbers |
| `TestAVoterThatIsLockedAlone…` | Looser: one failover could skip any number of successors. It counts those again |
| The four tests of shed blocks | Only the set-up changed. Three fail if no block was shed, and the fourth still fails with its guard taken out |
| `TestKeptComplaints…` | Stricter |
| `TestVotersWhoseGrudges…` | The old one forbade a pass that the design asks for. The new one also let a nearer voter depose the coordinator, and now allows only a pass |
| `TestStormSettles` | As strict, but where voters return. There it asked its fakes for a pass that they cannot make |
| `TestAPeerWithLongTurns…` | As strict: the turn must outlast a request's life, which grew |
