# R215: a resend could apply twice if its client had last heard from the arc in a leap

**How it showed.** A client with a true clock heard from an arc whose clocks were a year ahead. They were put right. It then made a resend, and stopped both of its clocks for three hours. The write applied twice.

**Cause.** The client took the leap for its own slow clock, which explained any sleep of up to a year.

**Fix.** If an arc's time has gone back, its last result counts for nothing, as for a new client (`noteJump`).

**Test.** `TestAResendAppliesOnceIfALeapIsUndoneAndBothClocksStop`.

**What was left, until arcs kept such ids.** If the arc's time has passed the leap again by the end of the sleep, the client cannot see that it went back. It then underrates the sleep by the leap, just as with a fast clock: [R67](R67-new-client-both-clocks.md).
