# Testing the core: UDP, splits, seated copiers and liars

Tested at 3baa0ff9, on unchanged peers in network namespaces. Each find has a page, a script and a control that passes. All six were shown with at most 4 voters.

## Finds

| Id | What happens | Takes | Repeats |
|---|---|---|---|
| CR2 | A cohort shrinks to a voter that is far behind, and the arc is lost. A stricter "ready" does not mend it | A metered voter is cut off during a burst, while the others leave | 2 of 2 |
| CR5 | 32 proposals of a far term stay parked, and puts go from 4 ms to over 100 | One lying voter, once | 2 of 2 |
| CR3 | A peer erases its owner's own files in `data/` | A damaged store | 2 of 2 |
| CR1 | A seated copier turns blank, and the arc stays out with 3 of 4 voters up | Its crash, a split and another death | 5 of 5 |
| CR4 | A full home on btrfs stops a peer whose `data/` has room | Another program | 2 of 2 |
| CR6 | A member that missed a split stays out of the upper half | The lower half is out | 2 of 2 |

## What held

**Peers use TCP when the round trip is under 2 ms,** so a ring on loopback or a bridge hardly tests UDP. `carrier.go` gives 30 ms and 0.3% loss. With it, 97% of the bytes went by UDP.

The load has registers, transfers and bursts of 100 kB values. No read was stale, no sum was wrong, and no peer crashed.

| Run | Faults | Calls | Also |
|---|---|---|---|
| `grow.py`: 19 voters, UDP, 4 rounds in 2 runs | 14 deaths, 20 joins on slow lines, 2 splits; kills, pauses and cuts of up to 7 | 10,080 | One run was stopped for lack of disk, before its last check of balances |
| The same on TCP, 3 rounds | 9 deaths, 15 joins, 1 split | 17,287 | Stopped likewise |
| The same with 7 voters, UDP, 3 rounds | 4 deaths, 8 joins | 6,445 | |
| `storm.py`: 7 voters with phones, UDP | 30 joins, 30 leaves, 7 splits; 131 kills and 45 pauses just after handoffs | 6,814 | Registers only |
| `lies.py`: 2 patched liars, 7 voters, 3 runs | 80,000 altered or replayed messages, most kinds signed afresh; 874 odd but valid blocks; 6,000 odd sealed packets | 36,860 | No call failed |
| The same with no liar, on a build that audits itself, 2 runs | Random requests through splits, one with a quota | 29,682 | 357 states agreed. No tally drifted, and no block read or wrote outside its arc |

- `lag.py`: f voters slept through pruning, and f others died as they woke. The arc served after 21 s with 19 voters, and across a split after 9 s with 4 and 12 s with 7.
- `big.py`: one voter's arc of 2.3 GB split for its size, through 3 kills. All 2,250 values were read back.
- `idle.py`: after 17 idle minutes, two servers and three phones served a put and a watch at once, and replaced a dead coordinator. No router was in the way.
- A full home on ext4, with `data/` elsewhere, served and restarted.

The cores were starved, so no promise of time was judged. No fault was planted to test the checker.

## Not reached

The finds with 19 voters, and six liars. Power cuts with 19 voters. A session's renewal after an hour, port mapping, and P203 to P214. Whether a handoff mends LK1's arc. A relayed session that stays in `Hello`. The 82 s sync on btrfs.

## Leads, from reading

- `endVisits` (`placement/guest.go`) drops a learner's copy when it is `crowded`, even while its word that it is ready binds it. A burst just before a handoff could seat newcomers with no copy.
- `CheckEnding` dates reports by the block's time, which may be 5 minutes behind. A lying coordinator can so use reports that are 8 minutes old, though a ready peer is bound for 32 s.
- A seated copier that restarts forgets `visit.offered`. It then answers no question, and counts as absent though its copy gains.
- A voter with a slow downlink still gets its share of each parcel to pass on (`mempool/queue.go`, `offer`). That may be why one slow voter made a burst take 21 to 76 s.
- Seen once, as in J32: a peer warned that it reached 0 of 7 voters and advised `recover`, while that arc served.
