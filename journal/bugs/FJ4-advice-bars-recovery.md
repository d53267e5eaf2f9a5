# FJ4: a warning's advice barred the recovery for 12 hours (also FJ12)

**Found by** a tester of the fixes to recovery, on real processes.

**Showed.** Two voters of seven were left after a power cut. Their `status` asked for `checkpoint --accept-outage`, which could not help, and made `recover` [wait](OP10-any-checkpoint-ends-a-lapse.md).

**Cause.** The advice was the same however few voters were in reach.

**Fix.** Without a super-majority in reach, it names `recover`. The manual says to recover such arcs before accepting any outage.

**Failed.** The first fix did not count lapsed voters, so it advised `recover` even with every voter up (FJ12). A standby, which asks nobody, still does.

**Test.** `TestVotersThatAreTooFewToServeDoNotAskForAnAcceptedOutage`.

**Cost.** None. An outage that is accepted for one arc still holds up the recovery of any other with at most f survivors.
