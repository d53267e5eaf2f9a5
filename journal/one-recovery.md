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
