# One recovery for each cohort

**Problem.** A recovery needed only f + 1 survivors, so a cohort had room for two, and only stewards' files kept the second from being made ([KN13](bugs/KN13-restored-steward-recovers-twice.md)).
"Every saved write is kept" must be true whatever those files remember.

## The rule

1. Before anyone signs its checkpoint, a draft's cohort is stored by halted voters: so many that the rest, but for those written off, are no majority.
2. In the same step each of them signs a list of all the drafts that it has stored. A recovery without loss needs that *testimony* from a majority with their disks.
3. It must share more than f + f' voters with each draft that they name. An honest voter enters only one cohort, so at most one of the two ever has a super-majority.

This is the first phase of Paxos with no ballots. The third rule replaces the second phase: it holds whenever each checkpoint is completed and whomever it reaches.
If the best cohort fails it, `recover` drafts the earlier one again, provided that its members still name the same block.

## Options

| Option | Fewest survivors of 19 | Why not |
|---|---|---|
| Stewards remember, as before | 7 | A restored directory forgets |
| A majority, and nothing stored | 10 | Of 10, 7 serve and 3 miss the checkpoint. Those and the other 9 are a majority too |
| So many that no two cohorts can serve, and nothing stored | 12, or more with standbys | An arc is out only at 12 or fewer |
| A majority stores the draft, and a rival must not have begun | 10 | Its checkpoint may be published later. The model refutes it (`NOT_BEGUN`) |
| A survivor enters only the last cohort that it stored | 10 | Needs ballots, and a published checkpoint that its own voters refuse leaves no cohort to recover |
| **The rule above** | 10 | Chosen |

Just half of the voters are a majority if they have the last seat, so two of four can be recovered in three cases of six. The first seat coordinates most, and is the likeliest to have been lost in the outage.

## Checks

`models/recovery.pml` holds for 4 voters in 19 million states, and with a liar in 6 million. It refutes seven weaker rules.
The searching liar's games have no stewards, so `TestNoLiarsThatARecoveryBearsCanMakeARivalServe` searches the real weighing instead, with 19 voters and 7 standbys.

## Cost

| | Before | Now |
|---|---|---|
| Survivors of 19 for a recovery without loss | 7 | 10 |
| Halted or written off, with `--accept-loss` | 7 | 10 |
| Syncs by each survivor, after its statement | 0 | 1 |

Survivors must run this release. A recovery that version 0.4's `recover` drafts is not stored.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

**Halting cannot be undone.** A survivor never votes in that generation of the arc again. So step 2 counts first, and if too
few survive it refuses and halts nobody. A liar can be counted and then give no statement. Once some have halted, the recovery must be finished, even if lost voters come back and
the arc serves again. Run `recover` again after an interruption, or after more survivors have started.
If its checkpoint was complete, that only publishes it, and needs `--accept-loss` again if the first run did.
`--timeout` is how long survivors get to catch up with each other; raise it if some are far behind. If publishing
fails, the steward who signed last runs `publish`. For 14 days, a steward who has signed a recovery signs no
routine checkpoint that leaves it out.

If an arc were recovered twice, as on the two sides of a cut, one side's writes would be lost. So survivors remember every recovery that was drafted from them, and a new one needs a *majority*:
more than half of the voters, or just half with the last in `status --json`'s list. It is refused if an earlier draft could serve beside it, or if a holder says that the arc has two histories.
More than half of the council signs the checkpoint, whatever its threshold, and each steward also remembers what she has signed.

A survivor may have slept through a handoff or a split. So steps 2 and 3 also ask the peers that the steward remembers, and up to 48 that she did before, whatever `--via` says, and refuse while a holder of a later cohort answers in any part of the arc.

The order alone moves nobody: survivors obey only fresh *cues*, which the command signs with the steward's root key.

A voter that is too far behind to catch up counts if it is needed, but gets no seat, so the new generation may begin with very few voters.
If it also missed a change of cohort, it does not count.
Voters that only dial out count. Standbys, and voters whose disks were wiped or whose machines have restarted during the outage, get seats but do not count. With `--accept-loss`
the arc starts from the highest block that any of them can prove. A voter whose `data/` goes back in time after it gave its
statement must catch up in the new generation before it votes. One whose restore went unnoticed counts as a liar, and however many
there are, the arc never starts from below a block that another survivor proves to be committed.
If the arc was in the middle of a handoff, the bound must hold for the
incoming voters too.

The new generation takes over all of the arc's state, so request ids are remembered and transactions that span arcs
are finished. Its heights start at least 2^32 higher, by an amount that differs for each starting block, set of survivors and restore, so no version or item id repeats. It grows to full size as any cohort
does. Its checkpoint retires the old cohort, and an old voter that comes back copies the new state.

Voters behind a cut look like dead ones, and 13 of them would go on confirming writes, or 10 could be recovered there. So 10 of 19 must always have halted, wiped or not, or be revoked.
If fewer than 10 have halted, every voter that is seated after the last of them must be revoked too, so that two such minorities cannot both go on. With no voter left, the same holds of standbys.
Otherwise `recover` halts nobody, lists the missing, and says how many to *write off*. Ask their owners, and name only those that will never run again:

A write-off revokes them for good. It is refused if one answers, if their arc serves, or if another arc that serves would stop.
For 12 hours after `checkpoint --accept-outage`, 7 must have halted. With fewer, `recover` says when to run it again, and asks for no write-off until then.

**If the council names voters that are running behind a cut,** or start there within 12 hours of stopping, they can make up 13 and serve clients on their side, and what they confirm is lost.
Halted voters that lie can do the same. They stop on meeting a peer that has the checkpoint, and a holder whose blocks were left out warns for 14 days.

**An arc can be recovered twice** by stewards who accept loss and know nothing of the first recovery, if they write off a voter that took part in it, or one has been wiped since. Each side serves until they meet, since neither can know of the other. Then the merged checkpoint names one. The other's holders keep their data, stop, warn and lead clients to the winner, and its writes are lost. If both have split, it may name a half of each.
To give them up, stop each of those peers and delete its `data/`. To choose theirs instead, stop the winner's holders and run `checkpoint --reanchor --accept-loss`. That loses the winner's writes, and works only while the anchor's epoch is not ahead of theirs.
It needs the checkpoint that made their recovery. A steward who has never had it adds `--from FILE`, with the `known.json` of one who has.

If a super-majority of an arc's disks did go back, put back any newer ones, and run `recover --accept-loss`. It keeps every write that a running member has.
It [fails](bugs/CR19-disks-go-back-behind-the-anchor.md) if every disk is from before the cohort that the newest checkpoint names, so take new snapshots after each checkpoint.
If a member of that cohort still runs and `recover` calls the restored voters missing, have their owners delete `data/`, and run it again.
Voters that know of the return wait for that, even once the newer disks are back. Those that have rebooted cannot know: an accepted outage seats them, and they give the lost writes' versions out again.

### Limits

- In a cohort of four with a dead voter, one reboot can be enough to make the arc wait. Replace or revoke the dead one first.
- Survivors count only if they run this release.
- One of the survivors must accept connections. If none does, restart one with `--advertise`, have the others `--join` it, and give its address with `--via`.
  An arc with no voter or standby left cannot be recovered, even from a learner's copy, for which nobody signed. Nor can it be started empty: silent holders may be alive.
- A liar that reveals a hidden block at the last moment can split the survivors between two blocks. Run step 2 again.
- Survivors that lose their data between step 2 and step 3 count against the new cohort's f. If too few are left, step 3 refuses: run step 2 again.
- With `--accept-loss`, step 3 also refuses if lost voters have come back with other blocks, or the arc serves again. Run step 2 again.
  A steward whose recovery never reached the ring drops it, likewise, if she finds either, or its survivors do not answer.
