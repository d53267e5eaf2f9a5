# PC13: one group's budget refuses a value that is for another group

**Open.** A member's transaction across arcs is `full` unless all of it fits the member's budget in each group.

**In full.** A member's transaction across arcs is `full` unless the whole request fits its budget in each of its groups.

**Concerns** apps.

The tester who checked the promises put 600 kB in a group with a budget of 10 MB, and a byte in an empty one with 200 kB.

**Cause.** Each arc stores the whole request with its intent, and each group's budget pays for that.

**Not built.** An intent could overdraw a budget by one request. But a member with the least budget could then keep megabytes of its app's quota in use, with one intent after another.

**Test.** `TestOneGroupsBudgetDoesNotRefuseAnothersValue`.
