# R40: `--accept-loss` beside a super-majority that is only cut off

Open. This is what is left of [K14](bug-K14-old-cohort-returns.md).

**Shows.** Five voters of 7 go on serving behind a cut. The stewards take them for dead, and recover the arc from the other two. What the
five confirm from then on is lost when the cut heals. So it is if they stopped, and start again behind the cut within 12 hours.

**Why no rule prevents it.** The five get exactly the messages that they would if the two were dead and the stewards away, and then they must serve.
The two and the stewards get exactly those that they would if the five were dead, and then `--accept-loss` must work. Clocks are the same in both.
It would take a lease that stewards renew, and the ring must run without them.

For voters that did stop, making `--accept-loss` wait 12 hours would close the gap. It would keep every such arc out for that long, and still
not cover the first case, which the steward cannot tell from it. A steward can choose to wait.

**Done instead.** `recover` names the risk. A holder whose last block a later generation leaves out logs its height and time, and warns for 14 days.
The orphaned values are not kept: nothing could read them, and deleted values must leave a peer's disk within hours.

**Tests.** `TestACohortThatWasReplacedWhileItRanLosesNoWrite` is marked. `TestHoldersSayThatARecoveryLeftTheirBlocksOut` shows the warning.
