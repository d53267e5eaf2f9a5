# R92: a request that gave up keeps a key busy while its arc's time stands still

**How it showed.** In ringstress's `lateclocks`, after clocks that had been a month ahead were put right, three transfers were refused as busy for 150 s.
With no other load, a read of 12 accounts in 4 arcs then failed 39 times of 39. No answer was wrong. It is what is left of P4, and breaks V23.

**Cause.** A request that waits for a key keeps younger transactions across arcs off it for one second of the arc's time (`cell.awaited`, in `txn/lock.go`).
An arc whose leap has settled stands at that time, so the second lasts until the true time gets there. The rule is the same at d6ef6ac. With the rule turned off, the test passes.

**Fix.** None yet. The wait must end by something other than the arc's time.

**Test.** `TestRequestsThatGaveUpHoldNoKeyOnceALeapHasSettled`, marked. Its twin, with no leap, passes.
