# V47: commands that ran side by side withdrew each other's writes

**Fixed.** Of 40 shell loops that added to one counter, 1 to 4% timed out. Now none of 1,265 did.

**Cause.** Each new process took the running ones' notes for abandoned, and each retry met the next newcomer.

**Fix.** A call that meets another client's note lets that be erased until it is 1.5 s old, and withdraws it only then. A lock on each note would be exact, but pages have none, and a paused process would keep its write from being withdrawn.

**Test.** `TestAWriteThatAnotherDriverHasJustNotedIsWithdrawnOnlyIfItDoesNotEnd`.

**Cost.** Just after a crash, a call on the same keys can wait 1.5 s. Writes that take longer than that are still withdrawn, and tried again.
