# OP28: a voter that alone has an overtaken quota refuses the app's writes

**Open.** If a quota reaches f voters or fewer and a raised threshold overtakes it, they refuse that app's writes until `quota` is run again. Its arcs then bear fewer absences. Nothing is lost.

**Concerns** stewards.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** The rest refuse the quota's checkpoint, and too few can vouch for it. Those that have it keep it through every merge, and vote for no block that names another.

**Fixed in part.** The quota's author signs no later draft unless it sets that quota again, as for [a revocation](R514-revocation-overtaken-by-a-raised-threshold.md) (`TestAQuotaThatARaisedThresholdOvertookMustBeSetAgain`). That leaves the time until the next checkpoint, and councils that can sign without him.

**To try.** Let a voter also accept the quota that the checkpoints which follow every change of council give. That changes which blocks it signs, so it needs the searching liar first.

**Test.** `TestAVoterThatAloneHasAnOvertakenQuotaStillVotesForTheApp`, marked.
