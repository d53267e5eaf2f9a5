# R522: `recover` counts a voter of an earlier epoch, halts the others and then refuses

**Fixed.** `recover` halted the survivors and then refused, if it needed one that had slept through a change of cohort and could not catch up.

**Concerns** stewards.

This is a case that the fix of [R520](R520-laggard-behind-pruned-blocks.md) left.

**Found by** a tester of that fix, on real peers, in 3 of 3 runs.

**Shows.** One voter is off while 40 MB are written and another peer leaves. All but f + 1 voters are then lost, and it comes back with its disk whole. `recover` counts f + 1, halts the others for good, and says that it takes one more.
Nothing is lost. When the lost voters came back, a second `recover` succeeded. Without them it needs `--accept-loss`.

**Cause.** The blocks up to the handoff are pruned, so the sleeper stays in its epoch. It answers a cue, which names only the generation, and so is counted. An ask for a statement names the cohort, so it neither halts nor gives one.

**Test.** `TestAVoterThatIsCountedForARecoveryGivesAStatement`. It counted two survivors before the halt, and one after.

**Fix.** The answer to a cue names the holder's cohort. The count takes only members that can give a statement: those in the lost cohort [whose disks sync](R532-revoke-counts-a-hung-disk.md). One that can catch up has `--timeout` to do so.
The refusal says how many answered in vain. `revoke` no longer counts on such a sleeper either.

A member that an earlier order has halted still counts wherever it is. It catches up only when it is shown an order, so leaving it out would refuse recoveries that work, and a recovery that has halted anyone must be finished anyway.
