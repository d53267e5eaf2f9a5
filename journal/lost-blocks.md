# Certified blocks that nobody can fetch

One lying coordinator could stop an arc for good, in two ways. It certified a block in each of 16 terms and hid the certificates, so
voters shed blocks that they had signed. It then showed one certificate, and every voter waited for that block: none would lead,
complain or finish a restart. Or it certified two 7 MB blocks in a row. Holders take only blocks that a certificate proves, the
first block's certificate was not kept, and the two fit no message. `internal/lab/liars/stall_test.go` plays both.

## Keep everything signed, or wait for nothing

| Option | Why not, or why |
|---|---|
| Never shed a signed block | Each term can add 8 MiB. Refusing to vote when the pile is high stops an honest coordinator too, unless its first two blocks are empty, which adds two round trips to every failover. Empty blocks would still pile up without bound |
| Ignore certificates of earlier terms | Mends the first test only. A certificate of the present term can name a block that only voters behind NAT hold |
| **Wait only for what q voters report** | Chosen. An honest voter reports only a certificate whose block it keeps, and safety needs no other |

So a term opens, and a restart ends, on any q answers whose blocks are here. A missing block excuses the coordinator, and delays a
restart, for three failed fetches. The restart waits that long, rather than not at all, because it helps when more than f disks are old.

The first version of the fix made the old tests pass for the wrong reason: a voter now also keeps the last block that it signed, and
that was the very block whose certificate they showed. They now look on a voter's disk for one that is really gone.

## Blocks that fit no message

| Option | Why not, or why |
|---|---|
| Refuse a block if it and its uncommitted ancestors exceed one message | Empty blocks must stay allowed, and enough of those exceed it too. It does nothing for an arc that is stuck already |
| Keep every block's own certificate | A second record for each block, and a new position to ask from, since a needed certificate can be lower than the asker's highest |
| **Send them last first** | Chosen. A certificate proves the last block, and each block's parent hash proves the one before. Nothing unproved is held |

The sender decides when to go backwards. If the asker did, a liar could hand it the newest committed block and have it walk back
through all that it had missed, in memory. A limit of 16 MiB on the uncommitted ancestors of a block with entries bounds what is held.

## Who may fetch

Blocks went to any peer that asked. Allowing only members and peers invited in that epoch raised the bytes moved in
`TestArcsReachPeersThatTheFoundersDoNotKnow` from 9.9 MB to 24.9: a newcomer was refused the last blocks of each epoch that ended
under it, and copied the arc again. Remembering a guest for 10 minutes, by arc, gives 9.6.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Catching up

A holder keeps between one and two segments of committed blocks; a segment ends after 10 minutes, at a 32nd of the arc (at least 1,024 blocks or 16 MiB), or after a minute if the blocks kept exceed 1 MiB and a sixteenth of the arc. One that
lags fetches blocks from a voter, and checks them against a certificate. Every 30 s each holder compares its position with a voter, and the
coordinator with every member, which finds a wiped disk in an idle arc.

| Case | What happens |
|---|---|
| The blocks up to the first certificate fit no message | They come last first, and each part proves the one before |
| A certified block does not come after three tries | The holder goes on asking, but no longer waits for it to restart or to complain. A coordinator never waits for one that its q timeouts did not report |
| It lacks many blocks | It asks one source at a time, for 64 KiB at first and up to 2 MiB as answers come quickly |
| A source keeps saying that it has more | After 3 s the holder turns to the next voter. It also asks any voter that summons it |
| The coordinator changes while a fetch is unanswered | The holder asks the new one too |
| f + 1 voters, or all that it can reach, say that a committed block is gone | It takes a verified copy instead |
| Over 16 blocks or 16 MiB are uncommitted | A holder drops those that lead neither to its highest certificate nor to the last block that it signed. A block with over 16 MiB of uncommitted ancestors must be empty |
| One coordinator has many uncommitted blocks in a row | Each has an equal part of 4,096 blocks, and at most 768. Past a third of that, voters let it open a term only after 10 minutes with no block. Past two thirds they sign nothing of its, and past the whole no holder fetches more until the run is committed |
| The asker is no member, and was not invited to the arc in the last 10 minutes | It gets certificates, and no blocks |

### Giving data up

Every holder keeps the first and last block of each of the arc's last 65,000 or so terms that had blocks, across epochs. One that began from a copy takes those that more than f voters give, and asks until more than 2f have answered.
It gets the newest 2,000 terms first, and the rest in pages of that size, resting four times as long as each took. A spare keeps those pages.
A handoff may replace every voter, so newcomers then ask the voters of the epoch that ended, until those have given nothing for a minute.
A holder that cannot reach a later state by blocks asks that state's voters for the ones around its own last block, before it drops or replaces its data.

| More than f voters | The holder |
|---|---|
| show that block in their past | goes on. If its arc has split, any one part's word will do |
| contradict it, at both ends of its arc | keeps its data, leaves its seat empty and warns. It asks again after a checkpoint, a start or a handoff, since retired keys can make such voters up |
| answer, and too few can tell | keeps its data, warns, and asks again at each upkeep. If they never recorded that block, as before 0.3, or have forgotten it, it stays out: it may hold the last copy of saved writes |
| do not answer | keeps its data, and goes on asking |

Only its owner can give such a copy up, with `ringcohort rejoin ARC`, and with `--accept-loss` too if the voters contradict it.

A cohort that is behind the newest checkpoint signs no read and no entries, whatever the answer, but can still hand over.
A later cohort that starts below that block contradicts it unasked. A later generation is the stewards' choice, and is not asked.
A peer that left at a handoff has only a spare, and does not ask.

A halt at proof of two histories ends if a checkpoint retires the holder's cohort and the newest one's voters show that block in their past, unless a recovery has asked the holder where it ended.

### Ending an epoch

A block with no entries names the next cohort, or the two halves of a split. Its descendants are empty, and any certificate that
commits one of them names the next cohorts' hashes; that certificate is a link in the lineage. A holder moves into the new epoch in
one disk write.

| A holder that | Does this |
|---|---|
| missed the last blocks | fetches them from holders that saw the end, which keep them for at least 10 minutes. After 3 s without a block it copies the new epoch instead |
| is one of the next voters, and missed them | goes on asking until 2f + 1 of those voters say that they hold the new epoch, or it sees their certificate. If the blocks are pruned, or none comes for about 2 minutes, it copies anyway, from the old voters if need be |
| had only been invited, and cannot tell | keeps its copy while it sees no super-majority, and for a minute after. Nobody prunes blocks while an ending waits to be committed |
| has no seat now | keeps its data, the last blocks and the next cohort's lineage, across restarts, until it sees a commit certificate of a later cohort that does without it. It then keeps the data as a spare while it has room |
| is leaving | lists the arc with the role `releasing` until it sees that certificate, and for up to 3 minutes while newcomers fetch the arc's past, and so does not stop |
