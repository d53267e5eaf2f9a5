# R330: a captured arc's result could name any arc

**How it showed.** A tester of one arc's room found that seed 346 of the searching liar's `captured` never ended. The app's client was copying evidence in `attempt.entryFor`.

**Cause.** The courier checked that the signing cohort held the position asked about, but not the arc that the result itself names, and `commit` goes by that.
A yes that named an arc with none of the keys closed none, so the client asked again at once, with all the yeses so far as evidence, until its timeout. A finisher has no timeout.
By reading, one that named the whole ring would instead close other arcs' keys: their intents would get no resolution from the client, and their horizons would not be awaited.

**Fix.** The courier drops a result that does not name its cohort's arc. Voters already did so for evidence.

**Test.** `TestAResultThatNamesAnotherArcIsNeverDelivered` failed before. Seed 346 now ends in a second. The courier's scripted ring now names the arc in its results, as real voters do.

**Cost.** None. Nothing else was tried.
