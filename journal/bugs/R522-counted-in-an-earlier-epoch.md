# R522: `recover` counts a voter of an earlier epoch, halts the others and then refuses

**Open.** `recover` halts the survivors and then refuses if it needs a survivor that slept through a change of cohort and is too far behind to catch up. Finish it with more survivors, or `--accept-loss`.

**Concerns** stewards.

This is a case that the fix of [R520](R520-laggard-behind-pruned-blocks.md) left.

**Found by** a tester of that fix, on real peers, in 3 of 3 runs.

**Shows.** One voter is off while 40 MB are written and another peer leaves. All but f + 1 voters are then lost, and it comes back with its disk whole. `recover` counts f + 1, halts the others for good, and says that it takes one more.
Nothing is lost. When the lost voters came back, a second `recover` succeeded. Without them it needs `--accept-loss`.

**Cause.** The blocks up to the handoff are pruned, so the sleeper stays in its epoch. It answers a cue, which names only the generation, and so is counted. An ask for a statement names the cohort, so it neither halts nor gives one.

**Test.** `TestAVoterThatIsCountedForARecoveryGivesAStatement`, which is marked. It counts two survivors before the halt, and one after.

**Why it is open.** Neither a cue nor its answer names an epoch, so the count cannot tell this voter from one that can give a statement.
The voter could call itself blank once it has heard of a later epoch. But it may not have heard, and one that can still catch up might then be left out of a recovery that works today. No fix was tried.
