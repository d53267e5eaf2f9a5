# ME8: two members could pass any budget

**Fixed.** A tester of members had Ada write a page and Bo overwrite it, again and again. With budgets of 100 kB they stored 2,950 kB.

**Cause.** The budget judged the key's growth, which is 0 when a member takes over another's value.

**Fix.** Under rules 7 it judges the growth of the sender's own count, if that is more.

**Tests.** `TestTakingOverAnothersKeyCountsAgainstTheBudget`.

**Cost.** None that was measured.
