# J32: a learner that had missed handoffs advised `recover`

**Fixed.** Testers on real peers saw a restarted learner say that an arc refused its keys, while that arc served.

**Cause.** It judged by the voters that it had known. Nobody owes a learner word of a handoff, so their silence shows nothing.

**Fix.** Only a voter or a standby gives that warning.

**Test.** `TestALearnerWhoseVotersHaveAllLeftAdvisesNoRecovery`. It cuts the learner off. One that reached the ring gave no warning in the simulator even before, so why the real one took 50 s to find the new voters is not known.

**Also suspected** was that a learner asks the first epoch's voters for the past without end. By reading, `dropSilentPredecessor` ends that once they give no page.

**Cost.** Where only learners are left, only `health` says that the arc is out.
