# BT3: one pause kept a hot arc from its fast line for five minutes

**Fixed.** Among 2,560 real peers, an arc that sent 8 MB a second lost its fibre coordinator to one deposition. The role then went from one cable line to the next, and writes waited 6 s.
An earlier run left busy accounts unanswered for 30 s in a lull. That may have been this too: a simulated storm with hot accounts, wide arcs and shared cores, but no pauses, had three handoffs and no wait over 2 s.

**Cause.** So that a liar could not boast its way back, no coordinator asked a deposed voter about room for five minutes. Most arcs have one or two fibre voters, and a pause of half a second deposes one.

**Fix.** That holds from a second deposition within five minutes. After the first it is 5 s. A voter that still stalls says no by itself.

**Tests.** `TestOnePauseDoesNotKeepAnArcFromItsOnlyFastLine`. A boasting voter now keeps the role, as [R983](R983-a-boasting-heir-keeps-a-busy-arc.md) says.

**Cost.** A liar that boasts gets one more term. A fast voter that pauses twice in five minutes is still lost for five.
