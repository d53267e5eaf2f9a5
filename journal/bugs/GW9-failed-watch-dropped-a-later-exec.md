# GW9: a failed `WATCH` silently dropped a later `EXEC`

**Fixed.** A tester of stock clients saw that none of seven sends `UNWATCH` after a `WATCH` that got `UNAVAILABLE`. The connection's next transaction, however unrelated, got null, for which five of them raise nothing.

The gateway cannot tell that transaction from the one that the `WATCH` was to guard, so it still runs nothing. It now replies `UNAVAILABLE`. The cost is that a loop which retries only on null sees an error.

`TestAnExecAfterAFailedWatchDoesNotRunUnguarded` shows it.
