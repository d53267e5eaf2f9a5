# R67: a new client's resend can apply twice if both of its clocks stop (open)

This is what is left of [R66](bug-R66-both-clocks-stop.md), which has the argument that no fix is possible: the client has never heard from the arc, so nothing tells it
how long it slept. `TestAResendByANewClientAppliesOnceIfBothClocksStop` shows it, and is marked as open.
