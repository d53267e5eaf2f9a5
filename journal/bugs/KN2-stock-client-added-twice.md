# KN2: a stock Redis client added twice

**Fixed.** A tester of old suspicions cut a gateway off for 7 s, under go-redis with its default settings. One `INCRBY 100` of a new key gave 200, with no error.

go-redis waits 3 s, or 5 s in later versions, for a command or a whole pipeline, and then sends it again. The gateway took up to 5 s for each batch. A command's timeout now counts from its arrival, and is 2.5 s unless `--timeout` is given.
Nothing is begun in the last fifth of it, since that would mostly end in doubt.

That alone would cut short long pipelines of libraries that never resend them. So for three that name themselves, the timeout counts from the last reply. Any other client gets the safe rule.

`TestAPipelineIsAnsweredWithinTheTimeoutUnlessItsLibraryWaits` shows it.

The cost is availability: a stall of 2.5 to 5 s now gives an error, and so does the end of another library's pipeline that takes over 2 s.
A tester of this fix sent 30,000 `SET`s by `redis-cli --pipe` on a busy machine, and over 20,000 got `UNAVAILABLE` (FB3). [That is fixed](FB3-mass-load-refused.md).
A list of the impatient libraries would spare such loads, but would leave any go-redis that does not name itself applying writes twice.
A library that resends after a broken connection still applies twice, as it does with Redis: the protocol has no request id.
