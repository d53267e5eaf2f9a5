# HO7: a piece of a copy holds up a slow voter's votes

**Open.** Writes can time out while a needed voter on a very slow uplink sends a large value to a newcomer.

**In full.** If an arc needs a voter whose uplink is far below the [minimum](R233-one-megabit.md), writes can time out while that voter sends a newcomer a large value. Nothing is lost.

**Concerns** apps.

**Found by** the author of [FK1](FK1-laggards-kept-a-dead-voter-seated.md)'s fix, in the simulator.

**Showed.** A put got `outcome_unknown` just after a voter had sent 1 MB of a copy on 0.4 Mbit/s.

**Cause.** Probably its votes waited behind that piece. The put is served if the slow peers supply no copies. No fix was tried.

**Test.** `TestAnArcServesWhileASlowVoterSuppliesACopy`, marked. It has the arc need its slow voter, which then supplies a piece.
