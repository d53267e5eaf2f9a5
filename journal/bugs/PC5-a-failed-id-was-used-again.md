# PC5: a failed transfer's id was used again

**Found by** the tester who checked a record against every promise.

**Showed.** While the payee's arc was out, a transfer failed its floor. When the arc returned, another request with that id applied there.

**Cause.** A failed check was reported after 1.5 s, though an arc lacked it.

**Fix.** No failure is an outcome until every arc has it, as was so for an op of the wrong kind. Until then the error is one to retry. That deletes a timer.

**Test.** `TestAFailureIsNoOutcomeWhileAnotherArcIsOut`.

**Cost.** While one of its arcs is out, such a write waits up to 5 s and is not told `check_failed`.
