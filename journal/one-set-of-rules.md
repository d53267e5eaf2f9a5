# One live set of rules

At c23e584 (version 0.3), 109 lines in 52 files branched on the rules' version, so that rules 3, 4 and 5 could all take requests and older programs could join.
Two wrong answers (R312, R521) came from that mix, and every new feature needed a second path. Now only rules 6 take requests.
[frozen-rules.md](frozen-rules.md) covers how stored blocks are run. This page covers how a ring gets there.

## Options

| Option | For | Against |
|---|---|---|
| Keep rolling upgrades from rules 5 | no stop | all of 0.3's messages, proofs and placement stay live beside whatever replaces them |
| Convert each store when it opens | no protocol | a cohort's rules are in its hash, so no lineage would lead to the converted one. Voters stop at different blocks, and one may have a receipt |
| The stewards sign new anchors | little code | they would have to find each arc's last block, as in a recovery of every arc at once |
| **Each cohort closes itself** | an ordinary link in the lineage; no new message, timer or trust | the ring stops once |

The first three were argued, not built.

## How it is built

Closing is two conditions. `safety.Voter.Serves` is false, which already refused reads and entries for a cohort behind the checkpoint. And `placement.Decide` gives the same members
under rules 6, whatever is reported. I first planned a step of its own for the coordinator, with a timer to replace one that stalls. Placement's docket does both already for any ending
that reports decide, and with no reports needed every voter can always show that this one is owed.

The target is `LiveRules`, not the build's newest rules, so voters of different later builds agree on the ending.

| Simulated: 19 voters, 7 standbys, 80 ms round trips, one seed | |
|---|---|
| Time to close with all voters; with the nearest 6 absent | 2.6 s; 2.9 s |
| The same after the 13th voter starts, 20 minutes late | 3.2 s |
| What a voter sends while only 12 run: closing; under rules 6 | 4.0; 2.9 kB/s |

The last row is a cost of using the docket: voters keep telling each other that the ending is owed. Most of it is paid by any arc that is out, and is worth cutting for phones.

## What still branches

Thirteen lines of the product outside `legacy`, all for stored data. The tests' helper `txntest` has two more. One of `knowingRules`, in `loose`, is needless, but without it `loose` repeats the check of old links, and `TestLineagesNeedEveryRule` can no longer show that check to be needed. So it stays. `canRun` and the checks that rules never go back compare versions too, but name no old one.

| Lines | Why |
|---|---|
| `knowingRules`, 2 | old lineages and receipts were shortened by another rule |
| `windowRules` | rules 3 stored no last block among their promises |
| `datedRules`; `Closing` for a term's opening | a holder that applies an old block late must store and sign what the others did |
| `firstRules` | old charters |
| `legacy.Runs` | stored blocks |
| `Closing` in `NewCohort` | only public voters took turns under old rules |
| `Closing` in `inheritsNothing` | another arc of a resend may remember what old rules told it |
| `Closing` in `Serves`, `Decide` and the log's `Check` | closing itself. The last keeps a liar's block from being run under rules 3, which bound no work |

## Telling old programs

I tried real builds of all three releases, in both directions.

| Who | Says |
|---|---|
| A new client, or steward's command, on an old ring | its usual error, and that the peer at that address is too old |
| A new peer that an old peer or client calls | who that is, in `status` and once in its log. It finishes the handshake to learn this, so a stranger cannot raise the warning |
| An old release on an upgraded home | `has format 3, and this release reads 2: install a newer one` |
| An old client or gateway on a new ring | `this client's release of Ringcohort is too old for the ring: install a newer one`, as `denied`, or `outcome_unknown` for a write that it sent |
| An old `sign`, `recover` or `accept`, given a draft, an order or a card of this release | `unknown field "A release of Ringcohort that rejects this line is too old for the ring: install a newer one"` |
| An old peer that a new one calls | `this peer's release of Ringcohort is too old for the ring: install a newer one`, **but only with `--log-level debug`** |
| Any other old peer, or an old steward's own `checkpoint`, `revoke` or `recover` | **only its usual words for peers that are out of reach** |

At their usual level, the only remote text that those releases print is a refusal by more than f voters of a proved cohort, and only their clients print it.
In 0.3, each line that a peer logs at `info` or above, and each warning, is made of fixed words, numbers, keys, arcs and its own errors. A steward's command drops a refusal's text.
So no bytes put a sentence there. At `debug` they log a failed handshake, which I first took for a level that no flag turns on. Go's error names the protocols that the caller offered, so a peer that has refused ours is offered a sentence too.
They also print the name of a JSON member that they do not know, which is why stewards' files begin with one.
I first thought that telling clients took all of protocol 2. But an anchor proves itself, so `transport/old_clients.go` answers a lookup with the checkpoint's own cohort, and refuses every request.
The connection never becomes a link. Commands of all three releases said those words, and so did gateways that ran through the upgrade.
A client still gets its usual words if under f + 1 of that cohort can be dialled, or if a checkpoint that its release cannot check has moved the anchor ([R1700](bugs/R1700-old-clients-no-longer-told.md)). So do calls that need a holder's word, such as `Locate`.

An old peer has a warning of its own, for a proved cohort under newer rules. But the same proof makes it give up its copy and its votes in that arc, with no voter that it could ask about their descent ([R32](bugs/R32-backups-of-an-earlier-epoch.md)).
Words are not worth that, so it is sent no proof, and the manual names the symptom. From this release on, each certificate names its protocol, so the older end says so too.

## Sleepers from 0.1 and 0.2

ringstress's `atonce` and `firstatonce` failed at first. In each, a voter was killed a minute before the stop, and afterwards stayed out of one of its three arcs. No write was lost, and the arc served.
The old release had pruned the blocks that it lacked. Voters note their last term as they close, which vouches for any copy from that term, but those releases recorded no earlier one.
This is [R32](bugs/R32-backups-of-an-earlier-epoch.md)'s limit, and the fixtures cannot show it, since all their peers stopped together. The trials now run `rejoin` for such a peer when `status` asks, as its owner would. From 0.3 they allow none.

I did not take an epoch's ending certificate as proof for copies from its term. It would free more sleepers, but a restored ring can open the same term at the same height, and then a holder of saved writes would give them up.

## Checks

- `models/closing.pml` holds in 2.2 million states. With three blocks to a term it did not finish in 8 GB.
- The fixtures run in the simulator, which makes about 700 power cuts affordable. A step is an instant at which some peer begins a sync. Cutting at each single sync, 2,114 runs, also passed, and took three times as long.
- The searching liar's game `closing` found nothing in the product. It did hang the search, which took one epoch's certificate for the next one's when their voters were the same.
- Tests of a holder that sleeps through the upgrade used to write under rules 4. They now keep a closing cohort from ending, and so give it a history of empty blocks. My first version waited for only one block,
  which both histories then shared.
- Versions 0.1 and 0.2 did not note when an arc last served, so their seats do not lapse after a long stop. Only 0.3's wait for every holder.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| Format | Its version | How it may change |
|---|---|---|
| Connection: TLS 1.3, with the card in the certificate | the protocol names `ringcohort/4`, and for copies `ringcohort-bulk/4` and `ringcohort-bulk-2/4` to `-8/4`. The first is also the certificate's subject | a new name. Two ends that differ finish the handshake, say which of them is too old, and serve nothing |
| Message: a version, a kind, and one record. If the first byte's top bit is set, the record is compressed with S2: from at most 128 KiB, or 4 MiB for a chain of blocks, to no less than an eighth | the rest of the first byte | add a kind, which older peers skip. A kind's number is never used again. Any other first byte ends the link |
| Record: a MessagePack array | that of whatever holds it | never. Hashes and signatures cover its bytes, and one field more or less does not decode. Make a new record, or add a last field that is left out while it is empty |
| Packet: a stage, a session, a number and sealed frames | the first byte, and the protocol's name in the handshake | new values, which older peers drop. The sender then uses TCP. Or a new flag with no bytes of its own, which they ignore |
| Rules: what voters compute from a block, and an arc's stored keys | each cohort names one, and each peer signs the newest that it can run | see Rules |

### Stored

| Format | Its version | How it may change |
|---|---|---|
| A peer's `data/`: a log, and records in Pebble, with Pebble's own format pinned | the value of the key `v`, and the first byte of `data.synced`: now 4 | a new version, converted when the store opens. A release refuses a store of another version, and says so |
| A peer's `key.json`, `card.json`, `settings.json` and `started.json`; a steward's directory; requests, admissions and drafts | none | optional fields only, left out while unused, since a release refuses fields that it does not know. Admissions, drafts and orders begin with one whose name tells releases up to 0.3 that they are too old |
| Charter, checkpoint and card: JSON in files, and signed as records | none | never, like any record. A checkpoint may end in *clauses*, encoded only if it has any; a release passes on kinds that it does not know. A large one is signed as an [outline](small-device-files.md) |

Each cohort names its rules, and they never go back. Stewards have the steps for this release.
A later one that runs both these rules and newer ones needs no stop: an ordinary handoff raises them once all of the present and the next members can run them. Standbys that lag behind the voters lose their places first.

Only rules 8 take requests, and package `txn` runs them. A cohort that was stored under rules 3 to 7 is *closing*:

1. Its voters restart as usual, with their stored promises. They sign no entries and no reads, and tell clients to try again.
2. Empty blocks commit whatever was certified. The frozen package `legacy` gives those blocks their old results. If one of them ends the epoch, its heirs are closing too.
3. Otherwise it has one ending, which needs no reports: the same arc and members under rules 8. No data moves. A coordinator that does not propose it is replaced.

A recovered cohort keeps its rules, and then closes. Old releases refuse a store that this one has opened, so no voter acts among old peers afterwards.

Each release has two saved rings in `testdata`, stopped in the middle of writes and a handoff. Version 0.5 has a third, which was killed under load. The tests open them, take them to rules 8 through power cuts and absences,
and check every key, a resend, a receipt, a device and an export. `TestUpgrade` moves a loaded ring to higher rules, a peer at a time.
In `internal/legacy`, random traffic under each of rules 3 to 7 must come to the digests that its own release gave.
