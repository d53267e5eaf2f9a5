# A handoff never strands an arc

[HO3](bugs/HO3-handoff-to-laggards.md), [HO4](bugs/HO4-restart-after-a-handoff.md), [SA2](bugs/SA2-verified-copy-thrown-away.md) and [CR2](bugs/CR2-shrinking-to-a-stale-voter.md) all ended alike:
at most f new voters held the arc, and the old voters had every byte but could give none. There are now two guards, and `models/inherit.pml` holds with either out of action.

## Who is ready

| Option | Verdict |
|---|---|
| Ready only above what the voter has pruned, with the log pinned while the answer counts | Chosen. A liar can pin two spans of 62 s at most, and a full disk drops the pins |
| Count only an answer at the question's height | Not built. A learner answers and then fetches, so a busy arc would seldom hand over. It would spare the outage of [SA1](bugs/SA1-new-voters-flood-their-links.md) |
| Feed learners as standbys are fed | Not built. HO3's laggards were standbys |

## Who vouches

| Option | Verdict |
|---|---|
| The old voters answer for the new epoch's first state, as its holders would | Chosen. No message, signature or rule changes, it serves each half of a split, and it reaches voters that version 0.4 has already moved into the new epoch |
| The old voters vouch for the old epoch's last state | Not built. A stranded voter would have to go back an epoch, past its promises |
| `recover` takes released data | Not built. It needs stewards for what peers can prove themselves |

The ending's certificate shows that more than f honest old voters have that state. The two cohorts' signatures are never added up, since each may have f liars.
Only a voter asks the old ones, only while too few of its own cohort answer or an attempt has failed, and never once a checkpoint has retired their keys. A checkpoint names only a cohort that has served.

A release vouches only if it is known to be unchanged, so only the write that ends an epoch stores one with links. An old voter that follows on as a learner stays until it sees a block.

## Checks

| Check | At version 0.4 | Now |
|---|---|---|
| `TestNoHandoffStrandsAnArc`, 24 seeds | 6 fail | all pass |
| 240 more seeds | not run | all pass. Three first failed because the test's last client knew only founders that had left |
| `TestNewVotersGetInFromTheOldVotersDisksAlone`, 20 cases | 14 fail | all pass |
| Real rings, stranded as in HO3, SA2 and SA3, and then upgraded a peer at a time | out | each served within a second of the last upgrade |
| `models/inherit.pml` | | holds in 6,703 states, and 8 weaker rules are refuted |

The game `heirs` finds nothing in 150 seeds. Its first draft found a stopped arc. Its own set-up had let a cohort in between seat both sets of liars.
