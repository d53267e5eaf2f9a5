# PC9: while an arc's time lags, a write of unknown outcome can land minutes late

**Open.** A write of unknown outcome can land up to 5 minutes late, if the coordinator lies or many clocks go back. Resend it under the same request id.

**In full.** A write of unknown outcome can land after its arc has served for a minute: by up to 5 minutes if the coordinator lies, or if more than f voters' clocks go back by over 5 minutes, or at a restart. A resend under the same request id is safe.

**Concerns** saved data.

The tester who checked the promises found it, with one slow clock. An add waited in a paused peer's socket, was repeated after 90 s under a new id, and then applied too.

**Cause.** A deadline goes by the blocks' time. That stood still until the coordinator's clock reached it, and voters allow it to lag theirs by 5 minutes.

**Done.** A coordinator whose clock is over 15 s behind those of enough voters to certify its blocks dates them by theirs, which it knows from their hints. That holds under rules 6 too.

Under rules 7 a peer also notices, by its monotonic clock, that its own has been put back by up to 5 minutes. It then dates and judges blocks as if that had only been slowed by a sixteenth, so the arc's time runs on (`replica/slew.go`).
If either kind of block fails in two terms, the coordinator goes by its own clock again.

`models/slewing.pml` shows that no liar can take the time further ahead with that. The searching liar found nothing in 2,227 seeds of `agreement`, `reign` and `expiry`, though its clocks are never wrong.

**What failed.** Voters refused a block that would take an attempt which was 30 s past its deadline by their own clocks. That does nothing when those have gone back.
It should stop a liar, but an honest coordinator looks the same to a voter whose clock is fast. With f silent and one clock 90 s ahead, `TestFalseHintsCannotPutAnHonestClockOutOfBounds` failed.

**Built, and rejected.** The same rule, but the arc's own time must also say that the attempt is overdue: the furthest that the voter has seen committed, counted on by its monotonic clock. The voter gives way once it has refused more than f coordinators.
That stopped the liar, and passed 34 tests of clocks, a model, and 9,133 seeds of the searching liar, which does not judge late writes. It does nothing for clocks that go back.

A reviewer then showed that it stops arcs which serve without it. A clock that drifts takes the monotonic one with it, so the two are no independent witnesses. And a voter may never meet f + 1 coordinators to refuse: an arc with few public peers has only that many, and one may be dead, or have the voter's own time.
With two public voters and two behind NAT, one clock that had gained 90 s and one dead voter, the arc saved 0 writes of 16. Without the rule it saved all 16.

The sweep was in the simulator, with 4 voters on one seed. Each was right, dead, restarted 4 minutes slow, or had gained 90 s on both clocks. At most one was dead. Each case made 16 puts, 20 s apart, with or without a ttl.
It was cut off after 425 of 756 cases. All that stopped were among the 327 with two voters behind NAT, and none among the 98 with four public ones.

| Rule | Writes saved, of 6,800 | Cases that saved fewer by over 3 |
|---|---|---|
| none | 4,490 | |
| gives way after refusing over f coordinators | 3,530 | 65, each with at most 1 write |
| also counts coordinators that are down, or whose terms failed after a refusal | 4,458 | 4, each with none in place of 8 |

The last also stopped the liar. Its four cases have a dead voter and clocks 330 s apart, and were not traced. It has no model, and neither the searching liar nor real processes tried it. It is the place to go on from.
The planted faults and the simulator's whole suites never ended on either rule. On real processes the first kept every promise of safety in `clocks`, which never made it refuse a block.

**Rejected, on paper.** A larger step may be the end of a leap. A voter that ran on from it would take blocks that are years ahead.

**To try.** An attempt could name a recent height of each arc, and voters refuse it a minute after they passed that, by their monotonic clocks. That changes the request's format, and costs an idle client a round trip.
[A second time in each block](../entries.md#writes-that-land-late), which only monotonic clocks move, would cost none.

**Tests.** `TestNoWriteLandsMinutesLateThoughMostClocksGoFarBack` and `TestNoWriteLandsMinutesLateUnderACoordinatorThatHoldsTimeBack` show what is left. `TestNoWriteLandsMinutesLateUnderACoordinatorWithASlowClock` and `TestNoWriteLandsMinutesLateThoughMostClocksGoBack` failed before.

**Cost.** After such a step the arc's time is ahead of the clocks for up to 80 minutes. If over f voters restart meanwhile, coordinators lose their terms until one gives that up. A coordinator whose slow clock is put right may lose its term. Neither was measured.
