# R520: `recover` halted f + 1 sound survivors and then refused, because one lagged

**Found by** a tester of the operator's commands, on real peers.

**Showed.** One voter was off while 40 MB were written. Then all but f + 1 were lost, and it came back with its disk whole. `recover` counted f + 1, halted them for good, and said that it took one more.

**Cause.** The count before the halt takes every voter that is not blank. The plan took only those that name the very same tip. The laggard could never get there: the blocks were pruned, and a copy needs f + 1 other voters.

**Fix.** If no plan is sure without them, `NewPlan` also counts *laggards*: halted voters that are not blank, and whose tip is of an earlier round and at least two blocks lower. The tip must be proved, and itself lag behind no proved one.
If there are more than f laggards, none counts. A plan that was sure before is unchanged.

| Worry | Why it is safe |
|---|---|
| A saved write | q voters knew its block as certified, so one of the s survivors that does is honest, if at most s - f - 1 lie. Its tip's round is no earlier than that block's, and the chosen tip's no earlier than its own. Every certified block from that round on extends the saved one. Naming the same tip plays no part in this |
| Uncertified or uncommitted tips | The tip needs a certificate, as before it needs no commit. One below a proved commit is still passed over |
| Liars that misstate the tip's size or heirs | Only those that name it vouch for these. With at most f laggards, the number of liars that the plan claims to bear is less than theirs |
| A liar that hides a certificate | Its q signers knew the parent, which is one block lower, so it makes no laggard of them. Of plans that need laggards, the one that most survivors name wins |
| Old disks | One that has noticed its loss is blank, and does not count. One that has not is a liar, as before. Over f laggards prove that there are some |
| The old cohort going on | A laggard's halt is synced before its statement, so f + 1 have halted |
| Handoffs | The bound must hold for the incoming voters too. A laggard among them still holds the old cohort and has halted for the whole generation, just as one that names the tip |
| Rival recoveries | Laggards do not count towards showing that a rival never began |
| Seats | They get none, so the revived cohort is the one that `--accept-loss` gave. They copy the new state as returning voters do |
| Earlier releases | Peers see only the checkpoint. A steward's program that does not count laggards finds too few, and refuses to sign without `--accept-loss` |

**Tests.** Ten rows of `TestPlans`, which also checks that another steward finds the same bound. The tester's script was run again with 4 and 7 voters.

**Cost.** The new generation may begin with fewer than f + 1 voters, which `recover` prints. Until it has grown, it rests on them alone.

**Limits.** The count before the halt is still unproved: liars, or more than f restored homes, can make it too high. So can a laggard that is a voter of a rival recovery.
A test shows it with one liar, as [R535](R535-recover-halts-and-refuses.md). More than f restored homes are outside the bound, and the rival's laggard has no test.
A laggard that also missed a change of cohort is [R522](R522-counted-in-an-earlier-epoch.md).
