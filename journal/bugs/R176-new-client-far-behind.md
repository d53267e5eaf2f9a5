# R176: a new client whose clock was far behind was refused its first write across arcs

**Fixed.** An id that [carries its date](../dated-ids.md) is exempt from the guard against a sleep in mid-call, since its date bounds every sending anyway. A caller that invents its own id may say that this is its first sending (`FirstSending`).

**Concerns** apps.

**Limit.** A new client whose clock is over 18 minutes behind still gets `unavailable` once in each arc for an id that the app invented, and does not say is new. It cannot tell that from a resend whose machine slept. Draw ids with `NewRequestID`.

**How it showed.** `ringlab sim scenarios/audit-clocks.json --seed 430039` broke `serves`, at b38b735 and at 500c3ca. One app's clock is 30 days behind. Its new clients' writes of several keys
ended `unavailable` within half a second, on a sound ring: "the call has lasted too long by the ring's time". Nothing was lost.

**Cause.** It was the stated cost of [that guard](R67-new-client-both-clocks.md), which covered every id that the client had not drawn during the call. The lab names every request's id, and had no way to say which were resends. It now says so.

**Why the limit stays.** A resend whose machine stops both clocks for 30 days, just after the call, reads the same clocks and gets the same messages
as this client, and must be refused. Another arc's time is no help, since a lying arc could then hide a sleep from an honest one. A client that [remembers](R210-commands-with-a-slow-clock.md) pays once, and not on every run.

**Tests.** `TestANewClientWhoseClockIsFarBehindWritesUnderADatedOrANewID`, and `TestANewClientWhoseClockIsFarBehindCanWriteAcrossArcs`, which replays the seed.
