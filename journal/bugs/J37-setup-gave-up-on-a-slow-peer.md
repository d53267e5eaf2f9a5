# J37: `setup` gave up on a peer that was slow to start

**Found by** the author of [a trial of each feature](../timing-each-feature.md), once, at a load of over 300.

**Showed.** A repeated `setup` said that the peer did not answer.

**Cause.** It waited 30 s, whatever the service was doing. Why that peer took longer was not traced.

**Fix.** It waits for as long as systemd calls the service active, and says that it is waiting. A service that has failed is now reported at once.

**Tests.** `TestSetupWaitsForAPeerThatIsSlowToStart` failed before. Beside it is `TestSetupDoesNotWaitForAServiceThatHasFailed`. Both stand in for `systemctl`; no live systemd was run.

**Cost.** Beside a peer that runs and never answers, `setup` waits until it is interrupted.
