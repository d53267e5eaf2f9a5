# FQ3: `recover` asked for write-offs, and only then said that it must wait

**Found by** the tester who checked the promises, on real processes with 19 voters.

**Showed.** Within 12 hours of an accepted outage, `recover --accept-loss` asked for write-offs, which cannot be undone. Once five voters were written off, it refused for the rest of those hours.

**Cause.** Both refusals applied, and `checkCount` gave the one about missing voters first.

**Fix.** It gives the wait first. The same recoveries are refused as before.

**Test.** `TestARecoveryThatMustWaitAsksForNoWriteOff` failed before. The run with 19 voters was not repeated.

**Cost.** While it must wait, `recover` does not list the missing voters, though starting enough of them would also do. `write-off` itself does not mention the wait.
