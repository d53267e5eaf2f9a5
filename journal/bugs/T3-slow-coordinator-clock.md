# T3: a coordinator's slow clock stopped reads across arcs

**Showed.** With one coordinator 70 s or 4 minutes slow, 20 of 20 reads of two arcs failed.

**Cause.** Each attempt was early in one arc or late in the other, and the client swung its clock between them.

**Fix.** The one for G7 and T11: an attempt that is early asks that arc again with the other arcs' yeses. The coordinator stays, so clocks need be no better than before.

**Test.** `TestOneSlowClockDoesNotStopReadsAcrossArcs`.

**Cost.** A transfer with that arc takes 0.49 s in place of 0.24.
