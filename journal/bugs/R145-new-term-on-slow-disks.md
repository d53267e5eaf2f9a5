# R145: on slow disks one change of term set off several

**Showed.** With syncs of 400 ms on half of the voters, a pass back to the nearest was followed by three failovers in 4 s. `TestSlowCohortStopsBlamingItsCoordinators` allowed 19 terms, and saw it only once a failover counted for 20 ([G1](G1-kept-complaints.md)).

**Cause.** A new term has two timeouts for its first block, since the voters' timeouts must be synced first. But an entry that was waiting gave it only one.

**Fix.** Until a term has a certificate, its first timeout does not count against an entry.

**Test.** The same, unchanged, which now allows no failover in its last minute. With the other fixes it passes without this one, so `TestOpeningATermDoesNotCountAgainstAnEntry` holds the rule.

**Cost.** A liar that takes a term and proposes nothing lasts one timeout longer.

**Limit.** That cohort still tries a dozen coordinators in its first 90 s, before its voters stop blaming them.
