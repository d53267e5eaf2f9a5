# R355: an arc that never voted on a failed request does not know its id (open)

**Found by** the author of [R354](bug-R354-failed-ids.md)'s fix.

**Shows.** A write across arcs fails a check in one. If another of its arcs has not voted yet, or has not yet had the resolution, a *different* request under that id can apply there.
It takes an app that reuses an id, and usually a busy key, whose arc is asked last. And if two arcs fail it for different reasons, a resend that overtakes the resolution can get the other's code: 17 of 2,399 did, for a tester of that fix. Nothing is lost, and no request applies twice.

**Cause.** The client reports a failed check at once, and asks no further arc.

**Test.** `TestAnArcThatWasNeverAskedRemembersAFailedRequestsID`, which is marked.

**What was weighed.** An arc could take the failure on the other's word, but then a captured arc could use up any id that it can guess (`TestAnotherArcsWordAloneUsesUpNoID`).
The client could send each arc the signed request and wait for it before it reports. That adds a block to every failed check across arcs, on the busiest keys, and turns it into
`outcome_unknown` while any of those arcs is out. Neither was built.
