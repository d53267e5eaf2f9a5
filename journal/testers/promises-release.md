# The promises, on the release's last commits

No run lost a saved write or gave a wrong answer. One bug was found and fixed: [TR1](../bugs/TR1-a-retraction-without-its-values.md), by which a coordinator's data came to differ from its voters'.
The programs were unchanged, but for the liars' own. The numbers are those of [the list of promises](promises-list.md).

The last runs were on df392712. One change to the product came after it, and **no run here has it**: 0dcfb946 lengthens a client's pauses from a call's third attempt.

## With 19 voters, on df392712

Each is `ringstress/run.sh` with the words given. It records every call and answer, and then spoils its record to see that its checks notice. They did in every run.

| Trial | Peers | Faults | Calls | Result |
|---|--:|---|--:|---|
| `crowds -rounds crashes,disks,cuts -rate 70 -hot 75 -firsts 8`: the defaults, on 10 Mbit/s | 80 | 420 kills, 18 pauses, 18 old or empty disks, 10 cuts | 45,702 | passed |
| `narrowarcs -rounds crashes,disks,pauses -beside locals -firsts 8 -rate 15` | 32 | 180 kills, 140 pauses, 18 disks, 5 cuts, 228 kills of apps | 11,054 | passed |
| `default -peers 40 -arc-peers 20 -rounds rollbacks,pauses,members` | 40 | 224 kills, 159 pauses, 39 disks, 9 cuts, 9 joins, 2 departures | 17,129 | passed |
| `crowds -rounds liars -peers 22 -standbys 3 -arc-peers 11 -uplink 6 -rate 35 -hot 60 -tangle 40`, with [six liars](../../experiments/lyingpeers/run.sh) | 22 | ten lies, four of them while a liar led | 10,564 | passed |
| The same, on six cores that other trials shared | 22 | the same | 14,426 | data and answers held. **It was not served,** even before the first lie, and 2 refusals were late |

The liars of the first of those two were sent 120,000 shards. They gave 490 old answers, 142 about another key and 6,900 changed messages.
In the largest run the harness itself delivered a tenth of the packets over 10 ms late. No run was built with coverage, so that the others used carriers and entries follows only from their load.

## `ringstress/all`

94 of its 112 trials ran, with 757,408 calls, each on the newest commit at the time. Most shared six busy cores with up to seven others. 90 passed on their last run:

| Commit | Trials |
|---|---|
| 13a27d72 | `handoffs`, `chaos`, `nostandby`, `rollbacks`, `powercuts`, `oldcheckpoint`, `pauses`, `recovergroups` |
| b8a05432 | `withdrawals`, `restores` |
| b0428d50 | `quotas`, `copiedhomes`, `ttlclocks` |
| 3900143d | `health`, `polls`, `expiry`, `collections`, `monthly`, `blackouts` |
| f05cd3ee | `dialback` |
| 6bc718ee | `lockless`, `fronts`, `longcut`, `eons` |
| 8c83f4f2 | `writeoff` |
| 6153cb8e | `datedids`, `club`, `watches` |
| 08d7d683 | `offline`, `fullresends`, `rejoin`, `partial`, `scripts`, `oversleep`, `silent`, `halted`, `laggards`, `former`, `formeralone`, `atonce`, `midway`, `tworecoveries`, `missedrecovery`, `leavewiped`, `leavedead`, `overwrite`, `pipelines`, `overtaken`, `stop`, `upgrade`, `ages` |
| b673551f | `idle`, `rotate`, `busykeys`, `leaveall`, `readfill`, `histories`, `witness`, `revokemany`, `rot`, `groupfronts`, `locals` |
| 32243c4f | `remembered`, `clubfronts`, `stewards`, `outgrow`, `fulldisk`, `recoverall`, `slowcopies`, `relays` |
| df392712 | `doubles`, `trips`, `bridges`, `helpers`, `rights`, `midway3`, `midway4`, `stop3`, `midway2`, `atonce2`, `midway1`, `recovery`, `xfs`, `btrfs`, `atonce1`, `npm`, `narrow`, `moves`, `outlines`, `erasure` |

`midway1`, `midway2` and `atonce1` showed the known [R301](../bugs/R301-older-than-the-past.md). These failed at least once:

| Trial | What broke | Verdict |
|---|---|---|
| `doubles` | honest voters repaired their data, in 2 of 4 runs | **TR1.** It passed once since the fix, which alone proves little |
| `doubles` | a peer that ran twice logged a block that no voter may sign | a stale check, [mended](changed-tests-ninth.md) |
| `groups` | 1 of 1,766 sorted pages | a stale check. The same record passes its stricter successor |
| `latecopy`, `clocks` | the voters were not the nearest | the known [R170](../bugs/R170-slow-newcomer-has-no-vote.md) and [CK5](../bugs/CK5-a-clock-put-right-regains-no-vote.md) |
| `trips`, twice | a first contact's median read took 4.2 and 4.1 round trips | It took 3.1 on free cores. But in all four samples at least a third took 4 or more, which is not explained |
| `bridges` | 2 of 10 receipts were 3 to 6% too long, and 3 of 10 new clients were not served | probably starvation: it passed on free cores |
| `helpers` | 87% of heavy writes were saved, not 90 | the same |
| `idle` | an idle arc made 4 blocks | not traced. It passed the second time. The watch cost 9.9 MB a day, of the 10 that are allowed |
| `backup` | 1 of 1,834 refusals was a second late | probably starvation. Its second run was stopped for lack of disk |

Of the 15 further runs of `doubles` that were finished in the hunt for TR1, three missed a promise about time, on starved cores or under the race detector. That reported no race.

**Not run, or stopped before their end:** `thrash`, `default`, `narrowarcs`, `crowds`, `udp`, `wideupgrade`, `promises`, `growth`, `oneway`, `bridgeclocks`, `lateclocks`, `unattended`, `bursts`, `floods`, `upgrade1`, `uplinks`, `newuplinks`, `busyhosts`. The table above has parts of `crowds`, `default` and `narrowarcs`.

## In the simulator, on df392712

| Check | Result |
|---|---|
| `models/check`, on the same models | 36 hold, and 181 weakened ones are refuted. `models/check long` was not run |
| The searching liar, in all 22 games, from seeds 910000 and 930000 | 16,138 seeds, and one finding |
| `ringlab sweep scenarios/audit-*.json`, from the same seeds | 198 runs, and **one failed** |
| `ManySeeds`, from 920001 | 150 seeds passed |

The sweep's failure is P6: `ringlab sim scenarios/audit-budgets.json --seed 930003` leaves a nearer peer without its vote 88 s after churn has stopped. Nothing is lost, and every seat is filled.
That is what [J50](../bugs/J50-rare-failures-in-sweeps.md) looks like, but **it may have become more common:** of 24 seeds from 930000, two fail on df392712 (the other is 930008) and none on 9d1a9e54. It was found too late to trace, and has no test of its own.

The liar's finding is `carriers`, seed 930111: a write and a read took 11 s, where that game allows 5. 9d1a9e54 does the same. The game means its coordinator to be honest, and here a liar won the role by saying that it had room.
By reading, that is within what P30 allows two lying coordinators. Nothing was lost.

## Attacks

| On | How | Result |
|---|---|---|
| Members' rules | An altered client changes honest payments, purchases and posts at random, and its coordinators put any step anywhere. `TestAnAlteredClientGetsAMemberNothingBeyondHerRights` | nothing in 600 seeds. It catches each of four rules taken out |
| A coordinator's shards | Seven lies, by six coordinators in a row. `TestCoordinatorsThatLieInTheirShardsCostOnlyTime` | only time: 18 s for six that send no shards |
| The store | 25 million gets against a model, with staging, scans, snapshots and cleared ranges, before and after it came to skip Pebble's write buffers | nothing |
| Blocks hashed by their bodies, intents that never reach the store, transfers with no sign of life, sampled ballots, Redis's `TXN` | by reading | nothing |
| [BP1](../bugs/BP1-gets-of-expired-keys-crawled.md)'s lookup | by reading | nothing: each key is judged again by its head |
| [CR20](../bugs/CR20-a-generation-starts-twice.md)'s drafts | by reading | one lead, below |

## Which promises

"Held" means only that these runs did not break it. The [known issues](../../docs/known-issues.md) outweigh it.

| How far | Promises |
|---|---|
| Held with 19 voters, on df392712 | P1 by sampled receipts, P2 to P7, P10, P11, P13, P14, P16, P32, P34, P50, P51, P54, P57, P61, P84, P219, P234, P235, P238, P240 to P242, P256 |
| Held on smaller rings, mostly on earlier commits | P15, P17 to P22, P25, P29, P55, P58, P60, P75 to P81, P85 to P92, P94 to P97, P105, P118, P120, P128, P132, P133, P135, P141, P146, P147, P152 to P154, P161 to P167, P170, P172, P174, P175, P179 to P185, P192, P194, P198, P209, P212, P232 |
| Broken, and fixed | P238 and P256, by TR1 |
| Broken in the simulator, rarely | P6 |
| Held only on free cores | P109, and how soon P5 refuses |
| In the simulator or by reading only | P30, P40, P93, P213, P220, P251, P255, P257, P258, P262 |
| Not tried | the rest. Among them are P8, P9, P12 and P45, which need `thrash` or a large ring; browsers; and `mobile` |

## Leads

- A survivor picks its own part of a lossy recovery's draw, and a cue shows it the others'. So one liar could make a second draft equal to the first, and versions would repeat. That needs every disk to go back twice.
- A lying coordinator can have each voter carry junk, as far as its uplink's queue allows. Writes stayed quick, but that spends the voters' monthly traffic.
- Certificates cover a block's results and the arc's size, and not its state. So a fault like TR1 can stay hidden until the daily scrub.
- In `doubles` a twin shares its original's witness, and so often knows that its disk is old and does not vote. The trial would be harsher with a witness each.
