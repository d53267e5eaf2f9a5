# What a receipt and a read sign

## Receipts: one block's results, not an accumulator

The first plan had each vote sign an accumulator over all results so far, so that a block committed only through a descendant
still has a proof. That needs the accumulator's inner nodes stored, copied in handoffs and cut at splits.

Exactly-once already obliges an arc to repeat an outcome for an hour. So a vote signs only the Merkle root of its parent's results.
When a change of term leaves a block without a certificate of its own, the voter that holds the waiting entries puts them in again.
The cost is two more round trips for the writes caught in one block at a failover. The duty that it creates is that every step of
a transaction must be idempotent, which resends demand anyway.

## Reads: no height in the statement

The first plan had voters sign the answers *and the height* that they were read at. That makes a voter one block ahead of the
coordinator useless, unless it keeps old states. The height adds nothing to the proof: the honest voter that the read's quorum shares
with the write's either applied the write or refuses, whatever its height, and it answers all of a query's keys from one committed
state. So voters answer from their own committed state and sign only nonces and answers. Two voters at different heights agree
whenever the keys did not change between them.

## Reads are not timed by voters

To catch a coordinator that censors reads, voters would have to relay them, check the answers, and tell a censored read from one that
waits on an intent. Instead a client whose read stays unanswered sends it again as a transaction of gets, which voters do time.

## Standbys are named in the cohort

Leaving them out would spare an epoch when a standby changes. Naming them gives a peer a certified reason to hold data and a
certified reason to drop it, and gives `locate` something proved to show. An epoch costs four empty blocks, and proofs skip epochs,
so we named them.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

The coordinator sends the waiting queries, each with the client's nonce, to the voters, and names the last certified block that touches their keys, or else the last one committed.
Each voter answers from the state after that block, and signs its hash and the Merkle root of the answers. If the block is not yet committed, the voter
syncs its certificate first, as a vote to commit it would. So the signatures that prove a read also commit what it saw, and no read waits for a write.

A read takes two round trips, and "not found" has the same proof as any answer. A get also sees past an intent that is decided.

Reads go on the beat: with its proposal, or else in a round of their own. Large answers have their own pace.

While more than f voters have other checkpoints than the gatherer, rounds also list their readers' cards, so that a revoked key is not served.

A round of their own leaves out the farthest voters, but for three spares. On a local network, a heavy one leaves out the slowest, but for one. If it is late, the next 128 go to all.
