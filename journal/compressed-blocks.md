# Compressed blocks for standbys

Messages were compressed up to 128 KiB. Standbys fetch two seconds of blocks at a time, which in a busy arc is more, so they were sent every card, grant and cited certificate again with each entry. With 13 standbys that is two fifths of all the copies of a block.

**A chain of blocks is now compressed up to 4 MiB,** twice what a holder usually sends at once. No other message's bound changed, and none may expand over eightfold.
A link's reader finds room for what a long message expands to before it expands it, so compression buys a sender no memory.

## What it gains

| Load | Without | With |
|---|---|---|
| The calm peak, 160 simulated peers, seed 5: kB sent by a peer each second | 80.0 | 79.6 |

At the usual peak most chains were short enough already. The gain should be in hot arcs, and for a holder that has been away. We timed those only [together with the beat](one-beat.md#busy-arcs).

## Not taken

| Idea | Why not |
|---|---|
| Long proposals too | We guessed that a backlog's blocks passed 128 KiB, lost their compression, and so kept the arc behind. On a no-fibre arc at 400 transfers a second, with a frozen coordinator, no wait changed at all. Faster lines were not tried |
| One bound for all messages | Pieces of copies and parcels are sealed values, and would only pay the CPU |
| Readers stop asking for a certificate each second | Those answers and pages' proofs were 9 of a peer's 165 kB/s under the target's accounts. But that certificate is how a reader notices an arc that has gone back to a backup. It can go once an answer names its block's term and time, which changes what voters sign |
