# M13: a stock Redis client applied a write twice after a stall of a second

**Fixed.** Ruby's client waits 1 s, closes, and sends the command again. 95 calls of `incr` counted 98, with no error. Four other libraries did the same with a short timeout, and go-redis with its default one if the gateway was paused.

**Cause.** [KN2](KN2-stock-client-added-twice.md)'s rule was to answer before one library's timeout.

**Fix.** A write with the same words as one whose caller hung up unanswered [is not run, and gets `OUTCOME_UNKNOWN`](../redis-resends.md), unless the first changed nothing.

**Tests.** `TestAResendAfterTheLibrarysTimeoutIsNotApplied` and its neighbours, `TestAPausedGatewayAppliesOnlyTheSendingThatIsStillAwaited` and `TestWritesThatAreMeantAgainAllApply`.
