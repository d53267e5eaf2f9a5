# Exporting at one instant without old versions

**Problem.** An export that reads keys one by one catches half of a transfer. `TestExportUnderTransfersConservesMoney` shows it:
with 100 of 500 accounts busy, the one-pass export's total is wrong. The ring keeps no old versions to read from, and a transaction
covers at most 128 keys.

**Options.** Only the first and the last were built.

| Option | Verdict |
|---|---|
| One pass | Torn under load. Kept as `--live` |
| Scan until two scans agree | Sound, but one busy key is enough for it never to end |
| Lock or freeze the app | Needs a new step in every arc, and a dead exporter would stop the app |
| Snapshots at a timestamp | Right for any load, but arcs share no clock, and every holder would keep old versions |
| Read the busy keys in one transaction, and show by versions that the rest stood still | Chosen: it needs almost nothing from peers |

**Why it is sound.** Versions never repeat. A key read before the transaction, and seen at the same version after it, had that version
during it. So the transaction's instant is a valid instant for every key. The same fact lets an interrupted export reuse what it has read.

**What it cannot do.** With more than 128 busy keys it finds no instant, and says so rather than write a torn file
(`TestExportRefusesWhenItFindsNoInstant`). A large ledger under steady load is that case, and would need snapshots.

**What was wrong at first.** Absence has no version. A payment into a short-lived key, and out again, was exported as money gone
(`TestAnExportNeverHidesHalfOfATransactionInAShortLivedKey`). A long list's later pages could also show edits from after the instant.
No number of scans can see either, so arcs must keep something. These were argued, and the last was built:

| Option | Verdict |
|---|---|
| A tombstone for each deleted key | Lets an export go on through deletions, but needs sweeping, a quota, and a clock to say how long a round may take |
| One count of deletions for the arc | Any other app's deletes would stop this app's exports |
| Two counts for each app in each arc: keys deleted, and lists changed other than by appending | Chosen. The second matters only if a long list changed while it was read |

The record is about 30 bytes and is never swept, since a count that returned to 0 could hide a deletion. The cost is that an app
which deletes a key in every round is refused, even if the export saw that key.

On a `ringcohort dev` ring, one client paid through a fresh key and deleted it, pausing up to 30 ms between payments. Of 150 exports, the first
release gave 29 with the wrong total. With the counts, 140 were right and 10 were refused.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

A held write waits or is tried again, as for a locked key, and fails if its timeout is shorter than the hold. Reads and other apps are not held.
An app's `--backup` devices can hold an arc's writes for 30 s in all, and then for a twentieth of the time. A thief can use all of that, until the device is revoked.

| Limit | |
|---|---|
| Finding the arcs | A round trip each, before any hold |
| A hold | About two commits, and the wait for pending writes. If the reader dies, 2 s and four times what it took to reach every arc. That doubles with each of its four tries, up to 30 s |
| Copies | They count as the app's overhead. Beyond 2 MiB in an arc they must fit its allowance there and 256 MiB, and the arc must not be full. Otherwise the pin ends, as it does if a write or a loan would fit without them, and the write goes on. The reader then has the arc borrow room, and tries again |
| A pin | It ends with its reader, at a split, or after 90 minutes. It lasts through handoffs. An app has four in an arc, and a fifth ends the oldest, or is refused to a backup device |
