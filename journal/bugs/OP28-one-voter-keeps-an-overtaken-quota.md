# OP28: a voter that alone had an overtaken quota refused the app's writes

**Found by** a tester of the operator's tools, on real processes.

**Showed.** A quota reached one voter of four behind a cut, and the rest had a raised threshold first. `health` said healthy. When another voter died, every write of that app failed.

**Cause.** The rest refuse the quota's checkpoint, and too few can vouch for it. Those that have it keep it through every merge, and voted for no block that named another.
The reverse happened too: a voter of two arcs does not take it on the word of one, and refused that arc's blocks.

**Fix.** A peer whose quota rests on a checkpoint that missed a change of council asks its arcs' voters for their checkpoints, and those that lack it ask in turn. If more than f of a cohort have another quota, a voter accepts and names that one there.
Their word lasts 80 s, as a former quota does. The quota's author also signs no later draft unless it sets that quota again, as for [a revocation](R514-revocation-overtaken-by-a-raised-threshold.md).

| Rejected | Why |
|---|---|
| Drop the quota, or always accept the new council's too | If every voter has it, its command succeeded. The first undoes it, and with the second a lying coordinator could |
| Take it on one voter's word | A leaked key of the old council could then set quotas |

**Tests.** `TestAVoterThatAloneHasAnOvertakenQuotaStillVotesForTheApp`, `TestAVoterThatAloneLacksAnOvertakenQuotaStillVotesForTheApp`, `TestAVoterWithAnOvertakenQuotaServesInAnySeatAfterARestart`, `TestAVotersWordForAnotherQuotaLapses`, `TestAQuotaThatARaisedThresholdOvertookMustBeSetAgain`, and `models/quotas.pml`.
The searching liar's game `quotas` finds the bug without the fix, and a false quota if f voters' word is enough.

**Cost.** Until a checkpoint sets that quota again, such peers ask each voter of their arcs every 30 s, and are sent the checkpoints that they lack. After a restart or a new seat, one may refuse the app's blocks for up to a minute.

**Limit.** A voter of version 0.4 answers, but does not ask, so the bug lasts until it is upgraded.
