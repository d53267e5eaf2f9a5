# PC22: one `RPUSH` of 512 items was refused

**Fixed.** The tester who checked the promises got `TOO_LARGE`, though a command has 512 steps.

**Cause.** A push that does not read first adds a step, for the list's length.

**Fix.** A push with no step to spare reads first.

**Test.** `TestOnePushTakesAsManyItemsAsACommandHasSteps`.

**Cost.** Such a push is tried again if the list changes meanwhile.
