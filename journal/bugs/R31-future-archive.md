# R31: an archive that a fast clock had dated was never erased

**Showed.** A holder's clock was a year ahead as an epoch ended, and was then put right. Sixteen hours after a key was deleted, its value was still in that epoch's blocks.

**Cause.** An archive went only once the clock had passed its date by 10 minutes. The notes of former members, which let them copy, were judged alike.

**Fix.** A date that is as far in the future counts as old too.

**Test.** `TestAnArchiveDatedByAFastClockIsStillErased`.

**Cost.** A clock that steps back by over 10 minutes drops an archive early, and a holder that lags then takes a copy.
