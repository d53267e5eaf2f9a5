# R176: a new client whose clock was far behind was refused its first write across arcs

**Fixed.** An id that [carries its date](../dated-ids.md) is exempt from the guard against a sleep in mid-call, since its date bounds every sending anyway. A caller that invents its own id may say that this is its first sending (`FirstSending`).

Under rules 7 an invented id is exempt too, since [arcs keep it for good](R67-new-client-both-clocks.md).

**How it showed.** `ringlab sim scenarios/audit-clocks.json --seed 430039` broke `serves`, at b38b735 and at 500c3ca. One app's clock is 30 days behind. Its new clients' writes of several keys
ended `unavailable` within half a second, on a sound ring: "the call has lasted too long by the ring's time". Nothing was lost.

**Cause.** It was the stated cost of [that guard](R67-new-client-both-clocks.md), which covered every id that the client had not drawn during the call. The lab names every request's id, and had no way to say which were resends. It now says so.

**Why it stays under rules 6.** A resend whose machine stops both clocks for 30 days, just after the call, reads the same clocks and gets the same messages
as this client, and must be refused. Another arc's time is no help, since a lying arc could then hide a sleep from an honest one. A client that [remembers](R210-commands-with-a-slow-clock.md) pays once, and not on every run.

**Tests.** `TestANewClientWhoseClockIsFarBehindWritesUnderADatedOrANewID`, which has an invented id with no option too, and `TestANewClientWhoseClockIsFarBehindCanWriteAcrossArcs`, which replays the seed.
