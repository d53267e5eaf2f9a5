# Trying to break the fixes to placement

Each fix's test failed with the fix taken out, but for the rule that a peer which shed an arc counts only a second invitation. That now has `TestAPeerThatShedAnArcCountsOnlyInvitationsThatFollowItsAnswer`.

| Fix | Tried | Found |
|---|---|---|
| R21 | Resent, stale and too few invitations; a split after the shedding | [R262](bugs/R262-half-of-a-shed-arc.md), fixed |
| R23 | One liar that calls awaited strangers ready. 20,000 random sets of reports: under rules 3 and 4 each gave d6ef6ac's result, and under rules 5 a valid cohort | [R261](bugs/R261-standbys-with-no-copy.md), fixed |
| R26 | Read only | Its extra copies share the voters' uplinks, which may lengthen [R25](bugs/R25-no-standby-left.md). Not measured |
| R27 | A peer that joins between two searches; a voter in many starved arcs | [R260](bugs/R260-a-search-taken-for-churn.md) and [R263](bugs/R263-searches-used-up.md), fixed |
| R171 | A successor that answers half of the voters | It cost 18 copies, once, and no late change. [R264](bugs/R264-public-voter-not-relieved.md) is open |
| R130 | A split that new data forces | [R265](bugs/R265-a-forced-split-is-a-cause.md), fixed |

No ring of mixed releases was run. From reading, d6ef6ac ignores the height in a willing peer's answer.

With these fixes, every `audit` scenario holds with 20 quiet minutes, and so do seeds 7014 and 7015 of `audit-budgets`.

An accomplice among the 26 nearest breaks no promise by standing by first. Its position gives it that place, and the odds in the threat model already take colluders to be always ready.

## Checks that those fixes changed

| Check | Verdict |
|---|---|
| `no_bouncing` excuses a peer that was wiped after it shed the arc | Sound. That peer would need the copy had it shed nothing. `settles` now demands the return that this check forbade, so one of them still binds it |
| `settles` accepted a voter beyond its offer that accepts connections | Only weaker, so it is restored: R264 |
| Overfilling starts an arc's time again | Sound. New data is a cause like a change of budget, and this restarts less than that does: only the holder's arcs, and none that is late |
| `TestLastingChangesOfBudgetAreFollowed` | The old one demanded a return that `no_bouncing` forbids. The new one had stopped checking that a restart costs no vote, and checks that again |
| R23's test requires its set-up | Stricter |

## `TestLastingChangesOfBudgetAreFollowed` on other seeds

With a shift of 3000 its set-up failed. Its keys are named by the time, so any change of timing moves bytes between arcs. The peer's two votes came to 206,577 bytes, which fit in 70% of its halved budget,
so it rightly shed only its four standby places. On 2228a16 they were 245,478, and did not fit. The test now lowers the budget further if half would leave room for the votes.

Of the shifts 0 to 6000, in thousands, 5000 still fails, in the harness. It samples in the 40 ms after the coordinator has ended the epoch and let its copy go, and before any other holder knows.
Traced at 5925071: that peer still had all 87,938 bytes on its disk, and the other six were in the next epoch 40 ms later. Some peer must be first to know, so the product is right.
The harness now wants just that of such a voter: the data on its disk, and no seat within half a second. `TestAVoterThatEndsItsOwnLastEpochKeepsItsDataUntilTheOthersKnow` samples that instant on any seed.
