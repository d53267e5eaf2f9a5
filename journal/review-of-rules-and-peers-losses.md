# Review of one live set of rules, and of the peers' losses

It covered closing cohorts, the frozen rules, R312, R521, K3, R440, R32, R531, the model of bridges and the split of `Node`.

## Findings

| Id | What | State |
|---|---|---|
| [R730](bugs/R730-power-cut-on-btrfs.md) | a power cut on btrfs could make a home look copied | fixed, and not run on btrfs |
| [R731](bugs/R731-moved-under-sudo.md) | after the manual's `sudo … --moved`, no later move counted | fixed |
| [R732](bugs/R732-founders-backup.md) | a founder's first backup passed for the original | fixed |
| [R733](bugs/R733-another-refusal-across-the-upgrade.md) | a resend can still get another true refusal | open |

## Runs

Real builds of ec1a25e, d6ef6ac and c23e584 each founded three rings of 8 peers and 4 arcs, with 4 voters and a standby. Twelve writers sent puts, transfers, appends, reads and doubly faulty transactions across arcs, through the old gateway.
Peers were killed under that load. Seven were upgraded, every write was resent under its id, and every key was compared with the answers. The eighth came after a checkpoint, and the keys were read again.

| Upgrade | Writes resent, from 0.1; 0.2; 0.3 | Keys wrong |
|---|---|---|
| All at once, with two more kills of all in the next 10 s | 605; 671; 549 | 0 |
| A peer every 7 s, with the old gateway still writing | 1,449; 1,412; 1,728 | 0 |
| All at once, with a quota and an export just begun, and 160 puts of 1 MB before the last peer came | 1,243; 1,189; 1,027 | 0 |

Every write that had been confirmed got its first results, and every old receipt verified. No `invalid` or `check_failed` became the other. From 0.1 and 0.2, four in ten of them became `outcome_unknown`,
as is meant where two arcs stored different failures. The late peer never needed `rejoin`. Each old build refused an upgraded home in words. An old client is not told why it fails.

## The limits

| Bug | Is a fix impossible? |
|---|---|
| K3 | Yes for snapshots, systems with no births, a backup given `--moved`, and lost notes. Yes for the original of a moved home, which the list lacked. An earlier release's backup could often be told by its files' times, but so would any unpacked archive that must open. The minute of a backup written over a crashed home's own files could be closed, for a second sync in each vote. The founders' case was R732 |
| R440 | For a new client, yes. A reader could remember more, and a restarted client could store what it saw. Both would only narrow K3's limit |
| R32, R531 | Yes. R32's costs only time |
| R521 | No, so it is now R733 |

## Changed tests

Each change to an old test, helper or trial by this work was read against its diff. All are as strict, or their case can no longer arise, but for one:
no test was left of a transaction across arcs that old rules remembered and that is resent after a rekey. `TestATransactionAcrossArcsThatIsResentAfterARekeyAndTheUpgradeAppliesOnce` restores it.
Two ask for less on purpose: a reused id from rules 3 or 4 gets `outcome_unknown` (R312), and a sleeper that one liar denies waits for `rejoin` (R32).

## Bridges

The model holds in the 163,521 states that its record gives. One forgery was outside it: a peer votes in the made-up cohort first, and in the true one after the checkpoint.
The model and the directory both forbid that, but the table of rules did not say so. It is now the variant `JOIN_EARLIER`.
The model has no revoked cards, so it does not say whether a revoked voter's part of a bridge still counts.

## Read, with nothing found

- The split of `Node`, by comparing every function's body with its receivers taken out. Messages reach the same handlers, and a holding's warnings keep their precedence.
- UDP between releases: its handshake is bound to the protocol's name.
- A retired cohort of generation 0 can hand over until it reaches the anchor's epoch, and then serves again. But a client gets the checkpoint with that cohort's lineage, and refuses it.
- The waiting room lets one app hold three quarters of an arc's, where it had half. A large proposal that is really lost is asked after up to 2 s later.

## Not followed

- Near the end of a quota, three resends of 45 kB got "still being moved" after 60 s, and not `full`. On new rings, c23e584 timed out likewise in one run of three, and this release in none.
- No real run had wrong clocks, a rekey, UDP, a real power cut, a disk that filled while the mark was renewed, or a live systemd.
