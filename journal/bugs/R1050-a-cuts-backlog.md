# R1050: an arc fails writes while it works off a cut's backlog

**Fixed.** After a long cut healed, an arc whose voters all had slow uplinks could fail some writes for up to 40 s, while its peers caught up and the transfers that waited were finished.

**Concerns** apps.

**How it showed.** `lanternfield`, seed 817, at c832956, broke `serves` for two apps of one arc. Its coordinator needed 4 s for an empty block, and the next one's uplink was full for 16 s more.
`cut-backlog` shows the same on 80 peers with no uplink over 10 Mbit/s, in two minutes.

| Cause | State |
|---|---|
| Returning peers were sent whole lineages: most of all bytes in the first 5 s | fixed, as [R1380](R1380-a-healing-sends-whole-lineages.md) |
| They fetch the blocks that they missed, and coordinators probe their uplinks, just as the transfers' probes and resolutions come. That was twice the proposals' bytes for 4 s. Clients then find the arc crowded, and refuse | smaller under rules 8: none fails on the first test's eight seeds, but 8 of 252 do in `cut-backlog` |
| About 20 s later the returned peers get their seats back. On seed 4400 one arc then refused writes for 7 s | gone by 096e0d5a. It was 99 of 929 writes: one peer with a slow uplink then coordinated two arcs |

| Writes answered in `cut-backlog`, by seconds after the healing | Seed | 5 to 10 | 10 to 20 | 20 to 38 | `serves` |
|---|---|---|---|---|---|
| c832956 | 1 | 49% | 45% | 79% | **broken** |
| 6000be0 | 1 | 45% | 57% | 73% | **broken** |
| After the work on overload | 1, 2, 3 | 79%, 73%, 75% | 99%, 85%, 84% | 100%, 98.5%, 99.4% | held |
| That, and [smaller blocks](../../experiments/backlog/README.md) | 1, 2, 3 | 68%, 65%, 74% | 92%, 74%, 86% | 99.9%, 96%, 82% | held |
| e8a66dfe | 4400 | 67% | 98.6% | 96% | held |
| **With R1380 fixed** | 1, 4400 | 96%, 88% | 100%, **81%** | 100%, 97% | held |
| That, and [longer holds](../uneven-traffic-measured.md) | 4400 | 100% | 100% | 97% | held |
| **096e0d5a** | 4400, 1 to 5 | 100% | 100% | 100% | held |

Which change ended it was not isolated: carriers, the work on overload and [a quieter healing](../healing.md) came together. On those six seeds the last request of any kind failed 2.8 to 5.8 s after the healing.

R1380's fix helps in the first 10 s on both seeds, but seed 4400 did worse in the next ten, and no better in all. Its last failure came 36 s after the healing, and seed 1's after 9.
My first guess was that blocks had grown with the timeout. Shrinking them does harm.

**Tests.** `TestSlowUplinksFailNoWriteOnceACutHasHealed`. `TestACutsBacklogFailsNoLaterWrite` passes since signers [take their attempts back](../taking-back.md). `TestAnArcWorksOffACutsTransfersInTwentySeconds` bounds it, on 5 Mbit/s.
