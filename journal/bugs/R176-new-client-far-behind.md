# R176: a new client whose clock is far behind is refused its first write across arcs

**Open.** A new client whose clock is over 18 minutes behind gets `unavailable` once in each arc for a write that names its own request id. It cannot tell that from a sleep. Retry, or leave the id to the client.

**Concerns** apps.

The only fix would apply writes twice.

**How it showed.** `ringlab sim scenarios/audit-clocks.json --seed 430039` breaks `serves`, at b38b735 and at 500c3ca. One app's clock is 30 days behind. Its new clients' writes of several keys
ended `unavailable` within half a second, on a sound ring: "the call has lasted too long by the ring's time". A resend by a client that already knew the ring was saved. Nothing was lost.

**Cause.** It is the stated cost of [the guard against a sleep in mid-call](R67-new-client-both-clocks.md): a client cannot tell its own slow clock from a sleep, and refuses once for each arc.
A client that remembers nothing pays that on every run. [One that keeps a file](R210-commands-with-a-slow-clock.md) does not.

**Why it stays.** The lab names every request's id; a call that leaves its id to the client is exempt. A resend whose machine stops both clocks for 30 days, just after the call, reads the same clocks and gets the same messages
as this client, and must be refused. The app file's own dates bound the call's time only for their first 18 minutes. Another arc's time is no help, since a lying arc could then hide a sleep from an honest one.

**Test.** `TestANewClientWhoseClockIsFarBehindCanWriteAcrossArcs` replays the seed.
