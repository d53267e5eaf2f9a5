# R1127: a wrong clock could renew a spent month of traffic

**Fixed.** If a peer had used its `--monthly-traffic`, a clock that went into another month and back had it count from 0.

**Fix.** It knows the month that it left, in either direction, and takes that count up again. A leap of over two weeks under a running peer renews nothing, since on Linux the machine's uptime shows it.

**Tests.** `TestAClockThatIsPutBackDoesNotRenewASpentMonth`, `TestAClockThatLeapsAheadDoesNotRenewASpentMonth`, `TestALeapUnderARunningPeerRenewsNothing`.

**Cost.** A machine that boots over two weeks behind, and is put right under a running peer, carries its count into the new month.
One that boots in a later month is taken to have been off. What it sends meanwhile is charged to the true month once its clock is right.
