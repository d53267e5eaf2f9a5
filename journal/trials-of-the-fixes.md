# Trials of the fixes since version 0.4

42 of [ringstress](../ringstress/README.md)'s 99 trials ran, in 57 runs, while the fixes were landing. They recorded 552,051 calls and 2,178 faults. None showed a loss or a wrong answer.
Three or four ran at a time on 20 shared cores, and the machine's load was from 40 to 340. Runs that a full disk cut short are left out.

## The failures

| Trial | Cause | Now |
|---|---|---|
| `rejoin` | Its voters' disks went back, and they rightly waited for the fourth | It demands that wait, and then rewinds their witnesses too. So do `rollbacks` and the round `ghosts`, whose peers had come to notice what they should not |
| `datedids` | It expected an invented id to apply twice | Once, and then status 76 |
| `restores` | If every voter knows that its disk went back, the arc now waits for the stewards, though whole standbys run. Version 0.4 caught up from them. That is a cost of [K3](bugs/K3-old-disks.md)'s fix | It wants that wait, and no loss. With the witnesses rewound it wants service unaided, as before |
| `silent` | `revoke` now exits 75 while an arc is out ([ST11](bugs/ST11-revocation-not-everywhere.md)). A first rewrite wanted the exact arc, but the command names its parent if it has not heard of the split | It wants 75, and a name that covers the arc |
| `health` | An arc replaced two dead voters just as the command began, and was rightly called healthy | The cohort at the command's end counts too |
| `firstatonce` | **The product.** After an upgrade from 0.1 with one voter dead, three arcs of four waited for it, as after a reboot, until it was started 2 minutes later. Nothing was lost. Version 0.1 left no mark that could show that the machine had stayed up | Fixed, as [CK3](bugs/CK3-an-upgrade-from-0.1-passed-for-a-reboot.md). The trial is unchanged, and passed on the same seed |

`narrow` and `bursts` had once failed on a full disk, and had never been run again on those seeds (E50). They now have.

## The runs

A star marks that commit's product with a trial that had just been changed.

| Trial | Commit | Result | Calls | Faults |
|---|---|---|--:|--:|
| `atonce` | f8d77cc2 | passed | 8,340 | 27 |
| `blackouts` | abbee437 | passed | 7,547 | 196 |
| `bursts` | a1c777b0 | passed on seed 935307 | 11,668 | 9 |
| `clocks` | 737b0099 | passed | 13,549 | 69 |
| `copiedhomes` | 57e0b9f2 | passed | 16,312 | 91 |
| `datedids` | 57e0b9f2 | **failed** | 3,125 | 126 |
| `datedids` | 57e0b9f2\* | passed | 3,108 | 126 |
| `firstatonce` | af72e00e | **failed** | 14,347 | 27 |
| `former` | 57e0b9f2 | passed |  |  |
| `formeralone` | 7856bbc2 | passed |  |  |
| `fulldisk` | 0c5ebf81 | passed | 13,271 | 20 |
| `fulldisk` | a1c777b0 | passed | 13,367 | 20 |
| `fullresends` | 57e0b9f2 | passed | 2,505 | 4 |
| `halted` | abbee437 | passed |  |  |
| `halted` | 07532d9a | passed |  |  |
| `handoffs` | c6199a30 | passed | 14,613 | 138 |
| `health` | 0c5ebf81 | **failed** | 4,557 | 12 |
| `health` | 0c5ebf81\* | passed | 5,202 | 12 |
| `health` | 07532d9a\* | passed | 5,052 | 12 |
| `lastmidway` | 0c5ebf81 | passed | 6,075 | 18 |
| `leavedead` | 052e03a3 | passed |  |  |
| `leavewiped` | 9fd0c974 | passed |  |  |
| `longcut` | c6199a30 | passed | 9,349 | 5 |
| `midway` | abbee437 | passed | 8,759 | 60 |
| `midway` | bfdeb0cf | passed | 8,739 | 59 |
| `narrow` | a1c777b0 | passed on seed 564256 | 7,472 | 2 |
| `oldmidway` | f8d77cc2 | passed, but for [R301](bugs/R301-older-than-the-past.md) | 6,460 | 18 |
| `outgrow` | c6199a30 | passed | 1,679 | 0 |
| `overwrite` | 0c5ebf81 | passed |  |  |
| `partial` | c6199a30 | passed |  |  |
| `powercuts` | abbee437 | passed | 6,477 | 82 |
| `recoverall` | abbee437 | passed | 12,464 | 14 |
| `recoverall` | 30919031 | passed | 11,988 | 13 |
| `recovergroups` | abbee437\* | passed | 10,831 | 66 |
| `recovery` | abbee437\* | passed | 56,378 | 39 |
| `recovery` | a1c777b0 | passed | 69,127 | 49 |
| `rejoin` | abbee437 | **failed** |  |  |
| `rejoin` | 57e0b9f2\* | passed |  |  |
| `restores` | 57e0b9f2 | **failed** | 50,143 | 60 |
| `restores` | 57a54f85\* | passed | 10,620 | 120 |
| `revokemany` | 0c5ebf81 | passed |  |  |
| `rollbacks` | 57e0b9f2 | passed | 23,441 | 121 |
| `rollbacks` | 57e0b9f2\* | passed | 24,278 | 121 |
| `rolling` | abbee437 | passed | 12,409 | 249 |
| `rotate` | 0c5ebf81 | passed |  |  |
| `silent` | 7856bbc2 | **failed** | 2,883 | 20 |
| `silent` | 57a54f85\* | **failed** | 3,021 | 20 |
| `silent` | 57a54f85\* | passed | 3,004 | 20 |
| `stewards` | c6199a30 | passed | 13,076 | 13 |
| `stop` | 1b756dfd | passed | 18,579 | 61 |
| `ttlclocks` | 737b0099 | passed | 4,150 | 6 |
| `tworecoveries` | abbee437 | passed |  |  |
| `tworecoveries` | a1c777b0 | passed |  |  |
| `withdrawals` | 0c5ebf81 | passed | 6,117 | 27 |
| `witness` | abbee437 | passed |  |  |
| `writeoff` | abbee437 | passed | 12,982 | 12 |
| `writeoff` | 3cfcc79b | passed | 14,987 | 14 |

**Not run:** `thrash`, `default`, `udp`, `promises`, `fronts`, `growth`, `oneway`, `groups`, `chaos`, `eons`, `pauses`, `watches`, `expiry`, `collections`, `groupfronts`, `scripts`, `club`, `clubfronts`, `outlines`, `bridges`, `bridgeclocks`, `relays`, `lateclocks`, `backup`, `upgrade`, `ages`, `unattended`, `slowcopies`, `remembered`, `helpers`, `doubles`, `floods`, `npm`, `moves`, `firstmidway`, `btrfs`, `xfs`, `rights`, `uplinks`, `newuplinks`, `busyhosts`, `oldcheckpoint`, `seatfirst`, `quotas`, `polls`, `trips`, `monthly`, `dialback`, `lockless`, `idle`, `latecopy`, `oversleep`, `pipelines`, `leaveall`, `readfill`, `busykeys`, `histories`.

## Later runs

These ran on a starved machine too, and many are among those listed as not run above. None showed a loss.

| Code | Passed | Failed |
|---|---|---|
| b906154d | `default`, `udp`, `promises`, `fronts`, `eons`, `watches`, `expiry`, `collections`, `scripts`, `club`, `clubfronts`, `outlines`, `oldcheckpoint`, `seatfirst`, `quotas`, `polls`, `trips`, `monthly`, `dialback`, `lockless`, `idle`, `oversleep`, `pipelines`, `leaveall` | `latecopy`, by [R170](bugs/R170-slow-newcomer-has-no-vote.md). `groups` and `groupfronts`, whose bounds left out the 44 bytes that each of an app's own request ids takes. With those counted, both passed |
| After the last fix, at c996e5ec | `rolling`, `midway`, `restores`, `rejoin`, `backup`, `rights`, `groupfronts`, `datedids`, `fullresends`, `readfill`, `busykeys`, `histories`; `upgrade`, but for [R301](bugs/R301-older-than-the-past.md) | None |

At c996e5ec, 106 of the 112 scripts of version 0.4's bugs were right. ST8 and KN15 showed their bugs. KN11, KN16, KN18 and HO3 gave no result: in HO3 the arc served, but its voters had not left in time. HO3 was then right three times running.
A sweep of 44 simulated runs on new seeds broke no check, and the searching liar found nothing in 2,133 new seeds of 16 games.

**`clocks` failed at 6bfa702f**, on seed 656280, and alike with [PC9](bugs/PC9-a-write-lands-minutes-late.md)'s rejected rule. Only `settles_in_60s` broke, which wants the nearest peers to vote. Nothing was lost, and no cohort changed after 118 s.
Voters whose clocks were a year behind gave up their seats. Once put right they came back as standbys, and had no vote at the end, 6 minutes later. The trial last passed before 535b1a74, which makes such peers decline.
That is [CK5](bugs/CK5-a-clock-put-right-regains-no-vote.md), which is open. On the same seed the trial failed again at 54b67ee4, and passed just before 535b1a74.

At 0802da92, 107 of the 112 scripts were right, in one run. ST8 and KN15 showed their bugs, and KN11, KN16 and KN18 gave no result.
