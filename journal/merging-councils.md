# Merging councils

Stewards sign offline, so checkpoints can miss each other. Up to version 0.3 the merged council was that of the checkpoint that sorted last.
Two marked tests showed a change undone with no word to anyone: [R513](bugs/R513-draft-after-an-abandoned-change.md) and [R533](bugs/R533-council-change-overruled-later.md).

| Option | Outcome |
|---|---|
| Skip more serials at a change | Any gap is used up by one abandoned change, and two changes still tie |
| Count the changes, and let the higher count win | Tried: both tests passed. But a change loses to two that missed it, and whoever signs most wins |
| Seat everyone ever named and not revoked | Needs no record at all. But a steward who is being put out can seat a friend meanwhile, and a threshold could never be lowered |
| Go by who signed | Signatures are outside the digest, so two peers could hold one checkpoint with different signers and never agree |
| **List the changes that a checkpoint follows** | Chosen. It costs 16 bytes for each change ever made |

A council gives way only to one whose list includes its own. Those that remain are *heads*, and the council is a function of that set (`identity/council.go`):

1. Of the heads that know of every removal, all stewards sit, with the highest threshold.
2. If each head missed a removal, those sit whom all of them name. So a steward who takes new keys while she is being put out gains nothing.
3. If those are too few for any head's threshold, all sit. Otherwise two replacements in a council of 2 of 3 would leave one steward alone.

Nobody with a revoked root key sits. A checkpoint with no list merges as it always did, and loses to any that has one.

**Nothing is silent.** While there are several heads, every command that learns of them prints the council, so the signers of the next checkpoint see it.
A newcomer without a seat is named until she is seated or revoked, which also matters because her admission key works.

**Checked** on 1,000 random histories of three stewards, over half of which end with several heads: the merge is commutative, associative and idempotent, and everyone named is seated, revoked or reported.
300 more, with no lists, merge as in version 0.3.

**A wrong guess:** that the list makes skipping 100 serials needless. The merge does not need it, but clients ask only for serials above their own. One that holds a plain checkpoint
with a change's serial is not sent the change, and cannot verify what its newcomers sign. That was so in 40 of 100 random rings without the skip, and in none with it, so it stays.

**Limit.** A peer that has not heard of a removal obeys the old council. If a threshold of its keys is hostile, they can revoke the others there, or claim to follow the removal and seat a friend.
To that peer it is a genuine act of the sitting council, and revocations must merge for good.
