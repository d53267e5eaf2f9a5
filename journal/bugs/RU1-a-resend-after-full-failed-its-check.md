# RU1: a write that was told `full` had used its id up

**Found by** a tester of the fix for [FE2](FE2-a-full-arc-made-a-failure-unknown.md), by reading. It was then shown in a test of two arcs.

**Showed.** A transfer failed its check in one arc, and its other arc had no room. It was told `full`, which leaves an id usable. Once it had both the money and the room, its resend got the old `check_failed`.

**Cause.** The first arc had stored the failure. The client said `full` if the other could not store it too, or merely answered first.

**Fix.** A failure that any arc has stored is the outcome. Before it reports `full` or `too_large`, a client resolves the attempt in all its arcs. Under rules 7 each then names any failure that it has for the request.

**Test.** `TestAFailureThatAnArcHasNoRoomForIsStillTheOutcome` failed before.

**Cost.** Such a refusal across arcs takes one more block, and is `unavailable` while one of them is out.

**Limit.** An arc that had no room for the failure does not know the id. So another request that misuses it, and names keys of that arc alone, applies.

**Rejected, on paper.** The first arc could forget the failure on the other's word that it is full. But a captured arc could then free an id whose failure had been reported.
