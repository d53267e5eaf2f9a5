# R67: a new client's resend can apply twice if both of its clocks stop (open)

This is what is left of [R66](bug-R66-both-clocks-stop.md), which has the argument that no fix is possible: the client has never heard from the arc, so nothing tells it
how long it slept. `TestAResendByANewClientAppliesOnceIfBothClocksStop` shows it, and is marked as open.

Plain gets do not count as hearing from the arc. And a client that has heard from it is as blind if its clock was put forward in between: that looks like a sleep before the call,
and hides as long a one after it. `TestAResendAppliesOnceIfAClockIsPutRightAndThenBothStop` shows that, and is marked too. By reading, so does an arc's clock that was put back.
