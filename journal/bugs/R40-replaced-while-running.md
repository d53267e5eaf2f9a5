# R40: voters that are written off while they run behind a cut confirm writes that are lost

**Fixed.** Five voters of 7 went on serving behind a cut. The stewards took them for dead, and recovered the arc from the other two with one flag.
What the five confirmed from then on was lost when the cut healed. It was the rest of [K14](K14-old-cohort-returns.md).

**Fix.** Every recovery needs more than f voters halted or revoked, and each signer checks that offline (`revival/fence.go`). The same holds for a cohort to which the arc was being handed,
and for any rival recovery that a signer knows of. Otherwise `recover` halts nobody and lists the missing. The council names those that are gone for good with `write-off`, which revokes them.

**Open.** Writes are lost if the stewards write off voters that are still running behind a cut, or if halted voters lie and vote on.

**Past the bound.** If the council writes off a voter that is running behind a cut, or halted voters lie and vote on there, what that side confirms is still lost.

**Concerns** saved data.

Since a recovery [leaves no majority free](../one-recovery.md), that takes four such voters of 19, where one was enough. It always takes `--accept-loss`: a voter that is written off never counts as a survivor.
Voters that have been off for over 12 hours cannot do it ([OP10](OP10-any-checkpoint-ends-a-lapse.md)).

**Why it is hard.** The five get exactly the messages that they would if the two were dead and the stewards away, and then they must serve. Stopping them would take a lease that stewards renew, and the ring must run without stewards.

**Found on the way.**

- `revoke --accept-outage` was tried for that step. It reported failure, since too few voters were left to confirm it, and it would take a voter that answers.
- `write-off` at first took only keys, and surveyed the ring for their arcs. The survey missed an arc beside one with no holder left, so the command now names the arc.
- A steward who had signed a recovery whose survivors then died could not sign the write-off. An unfinished recovery now holds up only checkpoints that change nothing else.
- Voters that came back and saved a write stop serving when they hear of the write-off. An unpublished recovery then passed [R43](R43-overtaken-recovery.md)'s check, and was published over that write. It is now dropped if a voter that it left out answers.

**Tests.** `TestAcceptLossDoesNotReplaceASuperMajorityThatMayStillRun`, `TestEverySignerChecksOfflineThatNoSuperMajorityIsLeftFree`, `TestNoPlanLeavesAMajorityFree`,
`TestOnlyMissingVotersOfAnArcThatIsOutAreWrittenOff`, `TestAnUnpublishedRecoveryDoesNotUndoWhatReturningVotersSaved`.
`TestACohortThatWasReplacedWhileItRanLosesNoWrite` signs without the commands' checks, and stays marked. `TestHoldersSayThatARecoveryLeftTheirBlocksOut` shows the warning that follows it.

**Tried.** Making `--accept-loss` wait 12 hours covers only voters that stopped when the survivors lost sight of them. In the simulator, five ran on behind
the cut for 3 hours and stopped. The steward waited out the 12, and an hour later the five started and confirmed a write. No wait is long enough, since she
cannot know when they stopped. It would also keep every such arc out for half a day, so it is left to her.

## Other remedies, and why each fails

To end the limit, the five would have to hear from the stewards or the two survivors before they confirm.

| Remedy | Why not |
|---|---|
| The five need a lease from outside their cohort, such as from neighbouring arcs, and a recovery waits for it to end | Its grantors may be behind the same cut, and then cannot be told to stop. A recovery that needs them can be blocked for ever by the very loss that it is for. A ring of one arc has none |
| The five need a lease from a majority of all arcs | Every arc on the smaller side of a cut would stop, though it has its super-majority, and so would all arcs once half were out. A ring of one arc grants its own |
| The five need word from every member, as after a lapse | One dead phone would stop every arc |
| The five stop after 12 hours unless they have replaced the missing voters | They can replace them with peers on their own side of the cut |
| The client needs a recent checkpoint | That is the stewards' lease, held by the client |
| Their writes are merged when the cut heals | Both sides may have spent one balance, so no order of the two histories is linearizable |
| The five keep their copies aside when they meet the recovery | The new generation has confirmed other writes by then, so a second recovery from those copies would lose these instead. Clients would still have read a state without the writes |
