# G1: a liar kept complaints, and took the role back from every successor

**Showed.** 0 of 20 writes in 10 minutes, with the role taken back 97 times.

**Cause.** A complaint is good until the term that it asks for, and a shunned coordinator could earn new ones with a pass to itself.

**Fix.** A coordinator that loses the role with a pass's complaints unspent has failed twice. No pass between two such coordinators is followed, nor from one to itself, however many are shunned.

That still let the liar return once. Voters that depose a coordinator now ask for the same successors a whole round of turns later, which is past any term that a pass can name.
They do so whether or not they saw a pass: a liar needs only f honest complaints beside its own, too few to choose a term by themselves.

**Test.** `TestKeptComplaintsDoNotGiveALiarTheRoleForEver`: every write is saved, and no voter enters a term of the liar's.

**Cost.** An honest coordinator that has failed twice, and restarts, is deposed and cannot renew its term. A failover raises the term by one more than the number of possible coordinators, so terms no longer count failovers.
Voters of the second release ask for the earlier term, so all do under older rules. That, and voters split across terms, stopped an arc: [R230](R230-voters-split-across-terms.md).

**Changed tests.** Three counted failovers by terms, and now multiply: `TestCardThatExpiresWhileItsEntryWaitsStopsNothing`, `TestAVoterThatIsLockedAloneCostsOneTerm` and `TestUncertifiedBlocksDoNotPileUp`. The searching liar waits for the later term.
The tests of shed blocks got their sixteenth term by this very bug. Their set-up now loses the complaints that would depose the liar first.
