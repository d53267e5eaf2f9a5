# R90: after the whole ring has paused, a handoff can wait for minutes

**How it showed.** In ringstress's `oldcheckpoint`, one voter of four was off while peers joined and left, and every clock leapt a week after each handoff.
Two handoffs after the voter's return, its `leave` had not ended in 4 minutes. All four voters ran, and two learners were current. Nothing was lost, and the arc served throughout.

**In the simulator** it needs both the absent voter and several pauses. A `leave` took over 2 minutes on 15 of 30 seeds with pauses of an hour, and on 4 with pauses of a minute.
With pauses of 8 days, 16 of 30 took over 2 minutes, 5 over 4, and none over 6. With one pause, or with no absent voter, none did.

**Cause.** A candidate's time ran on while its voters were paused, so it was left alone for 5 minutes, even when a seat needed it.

**Fix.** That rest now ends as soon as any stranger is wanted ([S1](S1-split-invitations.md)).

**Test.** `TestLeavesEndAfterTheWholeRingHasPaused` in `internal/lab/simring`.
