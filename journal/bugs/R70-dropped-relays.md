# R70: The queue of requests dropped what voters relayed

**How it showed.** A voter relayed a second's work at once. The coordinator served 51 of 100 messages, most of them newest first. And a request that waited through one turn of over 500 ms was dropped, though it was the only one.

**Cause.** The fix for L3 took a relay for a client's request, whose sender asks again. But a voter relays an entry once, and deposes a coordinator that leaves its oldest out.

**Fix.** In `transport/requests.go` a peer's relays have a queue of their own, which keeps its order and lasts 3 s. A queue's newest request is never dropped for its age.

**Test.** `TestABurstOfRelaysIsServedWholeAndInOrder`, `TestAPeerWithLongTurnsStillServesRequests`.

**Cost.** An overloaded coordinator checks more relays, within the same 4 ms of each turn.

**What failed.** Nothing else was tried. Serving relays at once, like ballots, would let 18 voters' relays hold up the ballots again.
