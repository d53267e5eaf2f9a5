# R47: a set-aside store was erased when it was the last copy

**Showed.** By reading [K20](K20-set-aside-stores.md)'s fix. If every holder of an arc loses its store, none of them lists the arc any more. Each was in touch and had
no arc that was behind, so after an hour each erased what it had set aside.

**Cause.** The peer went by its own status, which has only arcs that somebody still holds.

**Fix.** It first looks up every arc in which it could have had a seat, from 32 to 1,024 on each side, and a holder of each must answer.

**Tests.** `TestASetAsideStoreIsKeptWhileItsArcHasNoHolder` and `TestAPeerFindsOutThatANearbyArcHasNoHolder`. The first fails if the lookups are taken out.
The earlier code would fail it only after an hour, which was not run. The walk once stopped at 32 arcs, which `TestAPeerLooksAtEveryArcThatItMayHaveHeld` shows to be too few.

**Cost.** Deleted values stay in such a store, with a warning, while a nearby arc has no holder.

**One holder was not enough.** It might lack the last writes, which then were only in the stores that had been set aside. Each arc must now commit a fresh entry, as `TestAnArcThatIsOutDoesNotCountAsHeld` shows.
