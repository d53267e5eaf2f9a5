# T19: one silent voter kept an expired card's keys locked

**How it showed.** The account could not be read after 20 minutes.

**Cause.** A finisher turned to probes only on a refusal, which needs f + 1 public voters, and each job began with the dead card again.

**Fix.** A job that gets no answer in one turn probes in the next, and keeps its votes. That needs no clock.

**Tests.** `TestAnExpiredCardsIntentEndsWithOneSilentVoter`.

**Cost.** None.
