# R772: a slow client locked absent keys that nobody wrote

**Fixed.** A first look at an absent key has no mark, so the second shows nothing, and no longer counts as a change. Review found this in a draft of [reads without locks](../reads-without-locks.md).

**Test.** `TestASlowReadOfAbsentKeysTakesNoLock`.
