# R66: a resend applied twice when both clocks stopped before it was dated (also R67)

**How it showed.** A resend was made after half an hour. Its machine stopped both clocks for three hours while it was asking the arc for the time, and the write applied again.

**Cause.** Nothing tied a call to the ring's time until its first attempt. That was taken to have no fix. But a client that has heard from the arc before can see
that the arc's time has outrun both of its clocks.

**Fix.** Such a jump, if over six minutes, counts towards the age of every call that was under way when it was seen, unless the call drew its own id. An arc's halves inherit what the client knew of it.

**Tests.** `TestAResendAppliesOnceIfBothClocksStopBeforeItIsDated`.

**Cost.** The client cannot tell whether the sleep came before the call. So a call with the app's own id can end `unavailable` once after such a sleep, or after a
result was delivered late across an ordinary one.

**What was left (R67).** For a client that has never heard from the arc there is no fix. Take two histories: in one the resend is made within the hour and the machine then stops both
clocks; in the other the machine's clock is slow by as much, and the call is made after the arc has forgotten the id. The client reads the same clocks and gets the same messages in both, and the arc holds the
same state. The second call cannot be told from one with a new id, so refusing it refuses every command that names its id on a machine with a slow clock. Only ids that carry a date, or are
remembered for ever, would differ. Other arcs' times are no help, since a lying arc could then stop writes to honest ones. That refusal was later accepted as a cost: see [R67](R67-new-client-both-clocks.md).
