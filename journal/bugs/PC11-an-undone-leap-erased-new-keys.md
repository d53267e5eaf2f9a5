# PC11: after a short leap of the clocks was undone, a dated write erased its key

**Fixed.** The tester who checked the promises had the voters' clocks run 10 minutes fast for 3 s. Afterwards `SET hits 1 EX 300` and `INCR hits` left no key, 9 times of 9.

**Cause.** A date that the arc has passed stays passed, so that no import brings an expired key back. The arc forgot such a date only after a leap of over 12 minutes.

**Fix.** Under rules 7 it forgets one that is over 5 s past the block's fast clock, but [not for an import](FB4-an-import-revived-an-expired-key.md). Voters bound that clock tightly from below, so no coordinator can bring this about.

**Tests.** `TestAShortLeapThatIsUndoneMakesNoNewDateOverdue`.

**Cost.** None that was measured.
