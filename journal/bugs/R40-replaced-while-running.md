# R40: `--accept-loss` beside a super-majority that is only cut off

Open. This is what is left of [K14](K14-old-cohort-returns.md).

**Shows.** Five voters of 7 go on serving behind a cut. The stewards take them for dead, and recover the arc from the other two. What the
five confirm from then on is lost when the cut heals. So it is if they stopped, and start again behind the cut within 12 hours.

**Why no rule prevents it.** The five get exactly the messages that they would if the two were dead and the stewards away, and then they must serve.
The two and the stewards get exactly those that they would if the five were dead, and then `--accept-loss` must work. Clocks are the same in both.
It would take a lease that stewards renew, and the ring must run without them.

**Tried.** Making `--accept-loss` wait 12 hours covers only voters that stopped when the survivors lost sight of them. In the simulator, five ran on behind
the cut for 3 hours and stopped. The steward waited out the 12, and an hour later the five started and confirmed a write. No wait is long enough, since she
cannot know when they stopped. It would also keep every such arc out for half a day, so it is left to her.

Voters that come back with no cut, before the recovery is published, are [R43](R43-overtaken-recovery.md).

**Done instead.** `recover` names the risk. A holder whose last block a later generation leaves out logs its height and time, and warns for 14 days.
The orphaned values are not kept: nothing could read them, and deleted values must leave a peer's disk within hours.

**Tests.** `TestACohortThatWasReplacedWhileItRanLosesNoWrite` is marked. `TestHoldersSayThatARecoveryLeftTheirBlocksOut` shows the warning.

## Other remedies, and why each fails

The two runs above differ only in what the stewards and the two survivors do, so a fix must make the five hear from one of those before they confirm.

| Remedy | Why not |
|---|---|
| The five need a lease from outside their cohort, such as from neighbouring arcs, and a recovery waits for it to end | Its grantors may be behind the same cut, and then cannot be told to stop. A recovery that needs them can be blocked for ever by the very loss that it is for. A ring of one arc has none |
| The five need word from every member, as after a lapse | One dead phone would stop every arc |
| The five stop after 12 hours unless they have replaced the missing voters | They can replace them with peers on their own side of the cut |
| The client needs a recent checkpoint | That is the stewards' lease, held by the client |
| Their writes are merged when the cut heals | Both sides may have spent one balance, so no order of the two histories is linearizable |
| The five keep their copies aside when they meet the recovery | The new generation has confirmed other writes by then, so a second recovery from those copies would lose these instead. Clients would still have read a state without the writes |
