# A test of the fixes to handoffs, seats and `leave`

At 25c87829, on real peers in network namespaces, nearly all with 4 voters. No saved write was lost within the promises, and no answer was wrong. There are four smaller finds.

## Finds

| Id | What happens | Runs | Origin |
|---|---|---|---|
| FD1 | A wiped voter's `leave` succeeds in 1 s on the word of one outdated holder. It keeps its seat, and one more death stops the arc | 2 of 2 | KN14's fix is too narrow. Version 0.4 does it too |
| FD2 | A sound peer hands everything over, but `leave` does not end while an arc that it never held is off. It names no arc | 2 of 2 | New with KN14's fix. That file states the cost, and the volunteers' page does not |
| FD3 | Just after the one public voter turns metered, a phone coordinates, and a 1 MB value stalls all writes | 3 of 5 failed after 10 s; two stalled 5 and 7 s | New with HO5's fix |
| FD4 | Beside a metered public voter, a new phone had not taken a dead phone's seat after 110 s | 2 of 2 | HO5's fix is too narrow |

Each passes with its trigger left out.

## What held

| Trial | Result |
|---|---|
| All four voters leave for newcomers on slow lines, under load and bursts, with kills, pauses and cuts as epochs end. 18 rounds, 10 of them mixed with version 0.4 | 31,793 writes, 35,367 reads, 15,593 transfers and 1,418 sums were right. Every `leave` ended within 35 s of calm, but for the first lead below |
| Random faults in mixed rings, 2 rounds | right, but weak: one drew no fault, and the other was idle |
| The scripts of CR1 (2 runs), CR2, HO1, HO2, HO5 and KN14 (3 runs) | right |
| HO3 and HO4 in mixed rings, 3 runs each | right |
| Wiped voters copy a stale first state from old voters that slept through later writes, 2 runs | refused, and `recover` did not count them as survivors. With two true survivors back, it gave the newest value |
| `leave` under load, 2 runs | it ended with a newcomer, and waited for a metered voter that lagged |

SA3 still strands an arc if the leaver runs version 0.4, even with an upgraded newcomer (1 run). So a peer should be upgraded before it leaves.

## Changed tests

| Test | Verdict |
|---|---|
| `interrupted_handoff_test.go` | As strict: two helpers were split out |
| `placement/fakes_test.go` | As strict. `Supplies` is always true there, so those tests never meet a pruned block |
| `search_test.go` | Only an addition |
| R1042's case of `TestOverloadIsRefusedEarlyAndEndsWithItsCause` | Stricter: the same check on up to 48 seeds |
| `TestALedgersFloodOnSlowLinesEndsWithItsCause` | Stricter: every old case stays. But those now pass, so R1442's mark rests on a slower line than it was found on |
| `TestASeatedCopierThatMissesAnEpochStillVotes`, added in 244cf580 and changed in 8a88b51f | The same assertion, with a harder set-up. Both forms pass with the sync in `copyAfresh` deleted, so it does not guard that half of CR1's fix |

## Not reached

19 voters, liars, full disks and the dropping of pins, checkpoints during a stranded handoff, SA1, SA2 and R983.

## Leads

- Once, a leaver that was killed and upgraded just after its handoff went on "waiting for the ring" for 100 s, until the trial ended, while the only arc served. The other leavers had gone, so it may have had nobody to ask. Three aimed tries did not repeat it. One such try on version 0.4 was still waiting after 30 s, so it may be no new fault.
- In that ring the arc had moved to rules 7, so newcomers of version 0.4 could take no seat, and leaves shrank it to two voters.
- From reading: a shed arc's dwell matches only that very arc, so a split ends it. After a restart its size counts as 0, so the dwell passes without room.
- From reading: a release of version 0.4 gets no lineage if its store has lost writes or was copied, since the note that `upgradeRelease` needs is erased.
