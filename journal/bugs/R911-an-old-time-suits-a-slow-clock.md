# R911: a liar can cost a client whose clock is hours slow its first write

**Limit.** If a new client's clock is over an hour slow, one lying holder can make its first write to an arc end `outcome_unknown`. The write is not applied, and that client's next is served.

**Concerns** apps.

**Cause.** A first write is dated by a certified time that comes with the proof, if the client's clock agrees with it. A liar that guesses the clock's error, to within about six minutes, shows a certificate as old.
The arc then says that the attempt is too old to judge. Before, the client asked the arc for its time, and was served.

**Why it stays.** A client that was shown the true time, and whose machine stopped both clocks just after sending, sees the same. Its write may have been applied and forgotten, so neither may send it again. Only a fresh result tells them apart, and that is the three round trips which were saved.

**Tests.** `TestAnOldTimeThatSuitsASlowClockCostsOnlyTime` and `TestAnOldTimeThatSuitsAClockHoursSlowCostsOneCall`.
