# R779: a merge lost the last samples of a host that ended late

**Fixed.** On a busy machine `TestSpreadRunSurvivesTheKillingOfAHost` found no sign that the resumed host's peers had run.

**Cause.** A thinned result keeps only the first and last sample of a peer that has no news. The merge drops samples from over a second after the first host's end.
So a host that ended later than that lost its peers' last samples, and they seemed to have stopped at their first. Stopping one host for 6 s as the run ended gave the same failure.

**Fix.** The sample before stands in at the run's end. The test is unchanged, and passes with that stop.

**Test.** `TestAHostThatEndsLateStillShowsItsPeersRunningToTheEnd`.
