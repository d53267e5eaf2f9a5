# R1127: a wrong clock could renew a spent month of traffic

**Open.** A clock that leaps into a later month renews `--monthly-traffic`, even if it is then put right.

**Fixed in part.** If a peer had used its `--monthly-traffic` and then started with its clock in an earlier month, it counted from 0 once the clock was put right.

**Concerns** volunteers.

It now knows the month that it left. `TestAClockThatIsPutBackDoesNotRenewASpentMonth` shows it. A clock that leaps forward by a month still renews the count, since that looks like time passing.
`TestAClockThatLeapsAheadDoesNotRenewASpentMonth` is marked. To try: compare the clock with the time of the peer's arcs.
