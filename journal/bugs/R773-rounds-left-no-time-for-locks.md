# R773: audits of hot keys spent their time on rounds, and failed

**Fixed.** A read now turns to locks sooner. Review found this in a draft of [reads without locks](../reads-without-locks.md), which has the figures.

**Test.** `TestAuditsOfManyHotKeysLeaveTimeForLocks`.
