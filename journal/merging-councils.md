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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

`checkpoint` names the cohort of every arc that proves it is serving, as that arc's *anchor*. Any other arc keeps its old anchor, and `revoke` and `dismiss`
move none. It takes the oldest first, and resumes if it is interrupted and run again within two days. An anchor of the usual width is replaced by at most 64, so a ring that has split further needs a second checkpoint. Where a cohort began in the present quarter of the day (UTC), the checkpoint names the
first of that quarter. A draft with new anchors must be signed and published within ten days. To retire a
cohort, issue a checkpoint once its quarter has been over for 15 minutes. If more stewards must sign, the draft goes to `checkpoint.json`:

Pass on that one file. It takes up to 0.75 MB for each month-old anchor, and as much again while it is written; `--oldest N` renews only N.
`sign` checks every lineage offline. The last signature first asks the ring for newer checkpoints and for a path from each new anchor, and then
publishes this one. The command succeeds only once more than a third of some arc's voters have stored it, or all that accept connections. That must hold in each half of the ring in which the checkpoint has several arcs, and in both if it revokes a key, unless it is a recovery or a write-off. A revocation must then be confirmed by a super-majority in every arc, or the command lists the others and exits 75. Peers that were reached obey regardless. `publish --steward DIR` tries again.
A steward drops a checkpoint that never reached the ring, and says so, if its anchors are too old by now, or it would undo another's recovery or stop an arc. A new steward runs
`sign` on the complete file, with `--via`, to take up the ring.

**A revocation cannot be undone.** If two checkpoints are completed without knowing of each other, everyone merges them: a key,
cohort or steward that either one withdrew stays withdrawn. If one changed the council, the other spreads only on the word of over a third of an arc's voters,
and reaches clients with the next checkpoint. So if the council changed while a revocation was still spreading, revoke again.
Once it meets a peer that knows, a revoked peer stops voting, and a revoked app or device gets `denied`.

A change of council outlasts every checkpoint that missed it. If two changes miss each other, the newcomers of both sit, with the higher threshold, and commands warn of that until the next checkpoint.
One that missed a steward's removal seats nobody, unless too few would be left, since she may have signed it. Commands warn until its newcomers are seated or revoked.
A peer that has not heard of a removal cannot tell the old council from the sitting one, and obeys it, so keep the threshold above the number of keys that could be stolen.

If half of the council or less can sign, it puts a steward out only while the ring's first arc serves, which records that before it is published. A later removal must then leave her out too, so stewards cannot put each other out.
Such a council also notes there which peers it is revoking, so that two revocations at once stop no arc. While the first arc is out, they can.
If a removal was recorded and its steward is gone, seat a new steward, and have her put both out. Publishing one takes a working admission key.
A change skips 100 numbers, and a steward signs none below her last: after signing one that is abandoned, she drafts the next checkpoint herself.
If that change left her out, she admits nobody until the ring shows her a later checkpoint. If it is published after all, the cards that she has signed since are void.
The ring may refuse a checkpoint that a raised threshold overtakes, and its command then fails. Another steward repeats the command, and its author signs her draft. Repeat a quota even if it is no longer wanted, since some arcs may go by it.

| In a steward's DIR | Holds |
|---|---|
| `root.json` | the key for charters, checkpoints, `publish` and orders to recover. It can be kept elsewhere in between, and is enough to replace a lost admission key |
| `register.json` | the cards that she signed, and those of stewards whose drafts she signed or recorded |
| `charter.json`, `known.json`, `signed.json` | the charter, the newest checkpoints with peers' addresses, and what she last signed |
| `follows.json` | which checkpoint her last signature builds on, if it skipped numbers |
| `unfinished-survey/` | what an interrupted `checkpoint` found |
| `former-peers.json` | peers that she remembered before, which `recover` and `--reanchor` ask too |
