# OP20: a routine checkpoint that was published late shut clients out

**Found by** a tester of the operator's tools, on real processes.

**Showed.** Checkpoint 1 moved an anchor, and was published after number 2. Clients that had only number 2 got `unavailable` in that arc, until the next checkpoint.

**Cause.** Peers merge the two and prove the arc from the new anchor, but send only checkpoints with higher numbers. A client asked for the rest only if the cohort's generation was ahead.

**Fix.** It also asks when it cannot prove a cohort whose epoch is past its anchor's.

**Test.** `TestAClientAsksForAnAnchorThatItsCheckpointMissed`.

**Cost.** One small message for each answer to a lookup that proves nothing.
