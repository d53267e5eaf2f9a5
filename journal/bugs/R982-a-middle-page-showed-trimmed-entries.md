# R982: a page in the middle of a collection could show trimmed entries

**Fixed.** Every page now waits for the intents that were pending when its read began.

**Concerns** apps.

**Cause.** A middle page did not wait, since inserts arrive at the end. But a trim shares their lock, so one that had been acknowledged across arcs could still be pending.

**Tests.** `TestNoPageHasAnEntryThatWasTrimmedBeforeItsReadBegan`.
