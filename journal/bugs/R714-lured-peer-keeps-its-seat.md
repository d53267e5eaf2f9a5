# R714: a peer that had joined a made-up cohort stayed in it after the checkpoint

**Fixed.** Leaked keys of an arc's former voters lured a newcomer into a cohort that they had made up. An hour after the checkpoint that retired them it still held that cohort, stayed out of the true one, and gave no warning.

**Cause.** A holding, a remembered seat and a released copy each ended only by their epoch, which the forger picks. And a holder still believed its own cohort, in its other arcs too,
if the leaked keys were of rules 4 or earlier, or the path was so long that it had lost its beginning.

**Fix.** Believing and leaving are two questions, since a wrong "no" costs a lookup in the first and data in the second.

| Question | Rule |
|---|---|
| Does a directory believe a cohort? | Only if it is the anchor or has it on its path, whoever added it: `Proved.Follows`. That replaces `Retired`, `Bypassed`, `astray` and `learntFrom` there |
| Does its holder leave? | Only on proof, and with a whole copy only on its owner's word too. A peer stores the hashes on its last path in each arc. If they lack the anchor, it finds the arc as a new client would, and has it commit an entry with a fresh id. A cohort that does so had not ended, so no later one that the peer already held descends from it. Until then a holder warns |

| Not taken | Why not |
|---|---|
| Leaving whenever the path skips the anchor | Honest holders' paths skip one that was published late, and `checkpoint --reanchor` needs them to serve |
| Asking the anchor's voters about the holder's last block | A stale voter of a true ancestor does not have that block either |
| A super-majority's word that they hold the anchor's cohort | They may all have missed its last certificate |
| Testing every seat that outranks a cohort in office | The anchor's keys, if they leak, could then make a peer that missed a checkpoint forget a true seat. So paths are stored |

**Limit.** A lured peer with a whole copy keeps it and warns, until its owner gives it up. It looks like [the last holder of saved writes](R820-scout-drops-the-last-copy.md) after homes were restored,
or in a recovered arc like a holder of a second recovery, which the stewards may yet choose.

**Left.** A recovered arc gets no such proof at all, so there a made-up seat or an unfinished copy lasts too. A made-up seat that the true cohort has passed lasts until a checkpoint does. Both only keep that peer out of that arc.
The proof trusts the anchor's line, as a client does. So if an anchor is published late and a super-majority of its keys then leak, they can end true members' unfinished copies, where before they could only deceive clients.

**Tests.** `TestALuredPeerLeavesTheMadeUpCohortAfterACheckpoint`, `TestNothingOfAMadeUpCohortKeepsAPeerOutOfTheTrueOne`, `TestNeitherOldRulesNorAnEndlessPathExcuseAHoldersMadeUpCohort`
and `TestHoldersWhosePathsSkipALateAnchorServeOnceTheyAreAnchoredAgain`. Its model is `models/scout.pml`.
