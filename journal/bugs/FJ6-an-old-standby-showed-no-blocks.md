# FJ6: a restarted standby of 0.4 ended restored voters' wait without showing its blocks

**Fixed.** A tester of K3's fix got a stale read in a mixed ring.

**Cause.** After a start, that release's sighting has no certificate.

**Fix.** A voter that waits asks each standby that answers for any newer blocks. It signs nothing until that standby has answered a later probe too, or 5 s have passed.

**Test.** Only the tester's script, since it needs the old program.

**Narrowed.** Only arcs of rules 6 ask their standbys so, since version 0.4 holds no others. Asking in every arc made a slow voter fetch through relays (`TestASlowVoterFetchesWhatItMissedOnce`).

**Since [the stop for rules 8](../one-stop.md),** standbys are no longer asked so.
