# J34: an era that had ended stopped a client's writes across arcs

**Fixed.** A review suspected it, and a test of two arcs showed it. One arc's clocks had been put right 11 hours before, and a quiet arc's were 30 minutes ahead. A client that had seen the first got `unavailable` for each transfer between them.

**Cause.** A client never forgot an era, and an attempt that names one needs the other arc's time to have settled.

**Fix.** Before it gives up, it probes its arcs. One that no longer insists on its era is treated as a new client would treat it.

**Test.** `TestAnEraThatHasEndedStopsNoWriteWithAnArcThatIsAhead`.

**Cost.** One more block before such a refusal.
