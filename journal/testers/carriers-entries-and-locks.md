# Carriers, entries, new locks and the local copy

Tested while they were built, so the runs are of several commits. The numbers are those of [the list of promises](promises-list.md).
No run on real processes lost a saved write or gave a wrong answer, but for TP1. **With 19 voters, four of five runs missed a promise about time.** On the last commit the only miss was a few late refusals.

## Finds

All came from reading the code, and all are fixed.

| Id | What happened | Shown | Control |
|---|---|---|---|
| [TP1](../bugs/TP1-a-delete-after-an-add.md) | A local copy's queued delete erased another device's write, with no clash | on processes, 2 of 2: `ringstress/run.sh offline` | 0 of 2 |
| [TP2](../bugs/TP2-a-read-went-on-after-its-retraction.md) | With one lying coordinator, a read across arcs saw half a transfer | in the simulator only | passes with no liar |
| none | Readers that came through one entry overwrote each other's cards | not shown: fixed at once, in 4512e509 | |

## The runs

Each is `ringstress/run.sh` with the words given. It records every call and answer, and then spoils its record to see that its checks notice. They did in every run.
Each had three cores of a busy machine, which 80 peers fill.

With the defaults: 80 peers, 19 voters and 13 standbys.

| Trial | Commit | Calls | Faults | Data and answers | Time |
|---|---|--:|--:|---|---|
| `crowds -rounds stalls`, 120 calls a second | 4801ad70 | 31,863 | 186 | held | 39 late refusals; 7 phases not served |
| `crowds -rate 44 -hot 70 -firsts 8 -rounds crashes,disks,cuts,stalls` | ce7c5036 | 53,697 | 651 | held | 67 of 22,637 refusals late; 12 of 60 phases not served; one of four rounds settled in 71 s |
| `default -rate 14 -firsts 15 -rounds rollbacks,oneway` | 7df569f4 | 10,718 | 551 | held | 2 of 3,195 refusals late: 3.55 s for a deadline of 3 s |
| `crowds -rate 36 -hot 70 -firsts 8 -rounds stalls` | d8e3fcb1 | 10,650 | 184 | held | held |
| `crowds -rate 44 -hot 70 -firsts 8 -rounds crashes` | d8e3fcb1 | 9,259 | 334 | held | 7 of 2,690 refusals late. Settled 24 s after all restarted |

Two more runs of `crowds` fell so far behind that they were stopped and not judged.
In the second row, 97% of calls were served before the first fault, and 25 to 45% failed after it. The harness itself delivered 7% of packets late.
So a lack of CPU may explain it, or the arc may not recover from overload. The runs do not tell these apart. The first two predate a fix to how an arc bounds its queues.
After it, in the last row, 7% of calls failed in the 75 s after all peers restarted, the last at 58 s. The harness delivered 10% of packets late.

The first row's peers were built with coverage, to see that the load sets off the new code. It counted 2,066 proposals in shards, 3,652 carried replies,
1,246 shared reads, 967 reads through entries, 288 withheld values and 2,400 attempts taken back, the last once for each holder.

On smaller rings:

| Trial | Commit | Calls | Result |
|---|---|--:|---|
| `stop -beside big`: from version 0.5's stores, 7 voters | 441074dd | 21,985 | passed |
| `locals`: 7,993 queued writes, 369 kills of their processes | 441074dd | 11,379 | passed. A backlog with many clashes took 2 minutes to drain |
| `blackouts -beside ttls,payments,big` | ce7c5036 | 3,030 | passed |
| `doubles -hot 50 -tangle 50`: voters that sign two ways | 3167b301 | 9,621 | held, but one refusal was late |
| `handoffs -rounds disks -beside big`, with the race detector | 1484f908 | 1,901 | passed |
| `fullresends` | 3bf0fb97 | 2,502 | passed |
| `erasure` | 2a5b53af | | passed: 480 copies, and none 17 hours later by the peers' clocks |
| `rot`: 288 files spoilt | 2a5b53af | 6,805 | held. One check failed by a fault of the harness, which is mended. Not run again |
| `nostandby -rate 8` | 7df569f4 | 6,076 | passed |

The searching liar, in the simulator, found nothing in 7,067 new seeds of `words` at cbb1196b. Nor did it at 0aa66244: `words` 472, `edits` 1,164, `carriers` 152, `copies` 671.
The scripts of earlier bugs gave the same at cbb1196b as at version 0.5: 107 right. KN8's did not reach its case. Only four were run on the new code, and were right.

## Which promises

| How far | Promises |
|---|---|
| Held with 19 voters | P1 by sampled receipts, P2, P3, P4, P7, that P5's minority never answers, P13 for old and empty disks, and request ids |
| Held with 19 voters, whose carriers and entries fail but do not lie | P235, P238 |
| Held on a smaller ring | P13 for voters that sign two ways, P15, P25, P183, P212, P240 to P242, P232 |
| Held in some runs, and not in others | how soon P5 refuses, P6, P14 |
| Not confirmed | P68, P233 |
| In the simulator or by reading only | P220, P222, P234, P236 |
| Not tried | the rest |

The largest gaps: lying carriers, entries and signers as real processes; an upgrade with 19 voters; members, Redis, HTTP, browsers and `mobile`; backups and recoveries; wrong clocks;
and a local copy through an import, a rekey or a recovery. `ringstress/all` was not run. `helpers`, `uplinks`, `newuplinks` and `trips` may need changes for shards and entries.

## Changed checks

| Check | Change |
|---|---|
| MS91's test | As strict as before. Left alone |
| R1200's mark | It had come to match any timeout, even of a dead ring. It now needs some writes to commit meanwhile, and so does J47's |
| LD1's mark | It had come to match failures of its set-up. It got words of its own, and a second test |
| `default` | Has the real defaults. Its old shape is `narrowarcs`, which was not run |
| `seatfirst` | Deleted with its feature. `nostandby` checks the new rule |
| `fullresends` | **Weaker**, after R640: a resend that a full disk refuses applies at most once. Before, it never applied |
| A call that says that it changed nothing | Stricter: it must not have applied |
| Receipts | **Weaker**: one that the client reports as unconfirmed is not verified |
| Cohorts on rings of over 40 peers | **Weaker**: voters are asked half as often, and other peers a tenth as often |
| Crashes | A peer whose store was spoilt may exit with status 1 |
