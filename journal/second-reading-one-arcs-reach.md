# A second reading of the fixes to one arc's reach

This reading is model-made, by a model that wrote none of the fixes. [one-arcs-reach.md](one-arcs-reach.md) lists what they confine.

## The fixes

| Fix | Tried | Came of it |
|---|---|---|
| Y1 | read how ec1a25e and d6ef6ac made heirs; new clients on an upgraded ring; two more seed shifts | held. A planted removal now covers its rule |
| U7 | read each write and delete of a copy, and what short or repeated keys do to the hashes and the stage; two more shifts | held |
| U1 | read every caller of `Node.hold`; two more shifts | held. Each caller gives up what overlaps first, or tiles the arc that it ends, so `hold` got no check |
| U2 | listed all that reads an arc's records; followed a fault out of the planner, a finisher and `Open`; a new test restarts every voter on a bad record, mends it and adds a peer | held. `ringstress` did not count the log line, so a bug in running blocks could have passed a trial. It now does |
| U3 | read each way that an honest page ends against `inOrder`; two more shifts | held |
| Y4 | seats in both halves of a split; true paths among voters that come back; a voter that missed its seat; a restart | broke three ways: [R11](bugs/R11-seats-in-two-halves.md) and [R13](bugs/R13-untraced-results.md) are fixed, and [R14](bugs/R14-voter-that-missed-its-seat.md) is open. The stored seat reloads, and now has a test with a control |
| L1, T9, T16 | crowds of silent clients; long chains of checkpoints; a sender without the asker's checkpoint; one more shift | three failures, fixed as [R15](bugs/R15-pulls-that-fail.md) |
| U6 | read that an honest tally never exceeds its buckets, through splits and recoveries; one more shift | held. R12 is still open, and was not tried again |
| H1, R10 | read, and ran their tests | held |

`ringlab search captured` found nothing in 212 seeds from 5001. The fixes were not taken out one by one: the supplied tests are those that failed on d6ef6ac.

Two faults were seen by reading and left, since each needs a record that fails as a holding opens or a finisher starts.
A finisher that faults half-made keeps its timer. And a paused holding that faults as `replace` reopens it starts two copies.

## Beside d6ef6ac

`ringstress/all rolling` ran once on 17d8013, with a load of 120 to 270 on 32 cores. Arcs were handed over before, during and after the upgrade.
Of 26 checks 24 held, among them balances, whole transactions and receipts, and no peer logged a fault.

- `exactly_once` broke twice, for a reason outside these fixes. A client of d6ef6ac shows a list's mark as a get's item id, and today's shows 0.
- `serves_within_the_bound` broke in the first half of the upgrade. Requests were failing before any peer was upgraded, so this run cannot tell a fault from starved cores.

Its lineages were short. That older voters and clients are sent long ones whole now has a test, but not on real processes.

## Changed tests

| Test | Verdict |
|---|---|
| `TestInventedCohortsAreRefused`, `couriertest.HandOver` | as strict. The planted removals show that each rule is still needed |
| `history_test.go`, handoff's `fingerprint` and its fake `Total` | as strict |
| T16's | stricter: it checks real signatures, and that the learner can pass the proof on |
| T9's | stricter: the same limits, at 7 and at 30 days |
| `TestAVoterAsksForWhatAProposalOnlyNames` | as strict for rules 5. No test now has a voter ask by `Which`, as it does under older rules; the simulator founds no such ring |
| the captured ring's `Faulted` | sound: a panic still fails, and every other simulated ring panics on a fault |
| the others that lost their marks | names only |
| `TestLineagesNeedEveryRule` | had failed since the code moved. It removes the same rules again, and two more |
