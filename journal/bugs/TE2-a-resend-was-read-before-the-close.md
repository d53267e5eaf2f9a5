# TE2: a Redis resend was read before the close

**Fixed.** A caller closed, and resent at once on a connection that was already open. Its goroutine could beat the one that reads the close, and 4 to 6% of a tester's resends applied twice.

**Fix.** Before a write runs, the gateway asks the kernel whether the callers who await the same words have closed. It asks about the oldest 8. With more than that, the first sending stops a later twin instead, and the sum is the same.

**Test.** `TestAResendThatIsReadBeforeTheCloseIsNotApplied`.
