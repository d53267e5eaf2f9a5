# What a failed write is told, and how it is remembered

Two decisions lie behind [CL1](bugs/CL1-a-retry-lost-its-id.md) and [KN3](bugs/KN3-a-crash-forgot-a-write.md).

## An error speaks for the request id

Every front's write goes through `Client.Do`, which passes each error to `outcomeOf`.

| Option | Verdict |
|---|---|
| `unavailable` means that this call changed nothing | The old rule. Each wrapper and each app had to remember an earlier `outcome_unknown`, and three of our own did not |
| Say `outcome_unknown` if this client has sent the id | Wrong for a resend through another gateway |
| Say it whenever the caller gave the id, unless it says `FirstSending` | Chosen. It is never false, and both codes are retried alike |

A card that has expired or been revoked gets the same, since voters then look no id up. That error is not `Retryable`.

## A write is noted before it is signed

| Option | Covers | Cost |
|---|---|---|
| A note at `Close` | a stop that is awaited | none |
| A note before `outcome_unknown` is told | also a quick restart | none for healthy writes |
| `SO_LINGER` 0 | bytes in the kernel, but none that a peer or a proxy holds | none |
| A note with no sync | also a crash, but no power cut | not measured |
| One log for each client | all of those | one sync for a batch, but it needs a lock to be shared, which pages lack |
| A synced file for each batch, which was chosen | all of those | two syncs for a batch: 6 ms on a busy disk, and no loss of throughput that showed |

Those files have the format of version 0.4, so either version settles what the other left.
