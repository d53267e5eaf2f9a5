# R92: a request that gave up keeps a key busy while its arc's time stands still

**How it showed.** In ringstress's `lateclocks`, after clocks that had been a month ahead were put right, three transfers were refused as busy for 150 s.
With no other load, a read of 12 accounts in 4 arcs then failed 39 times of 39. No answer was wrong. It is what is left of P4, and breaks V23.

**Cause.** A request that waits for a key keeps younger transactions across arcs off it for one second of the arc's time (`cell.awaited`, in `txn/lock.go`).
An arc whose leap has settled stands at that time, so the second lasts until the true time gets there. The rule is the same at d6ef6ac. With the rule turned off, the test passes.

**Fix.** Under rules 5, a wait ends when it turns an attempt away from a key that has no lock, in a block whose time is no later than an earlier one's (`claimTurn`, in `txn/vote.go`).
A request that still wants the key has had its chance by then, and waits anew if it is hindered again.

**Cost.** One refused attempt for each such wait. While time stands still, or just after a change to a coordinator with a slower clock, a slow request can lose its turn.
`lateclocks` had not been run again when this was written.

**Test.** `TestRequestsThatGaveUpHoldNoKeyOnceALeapHasSettled`, which failed before. Its twin has no leap.
