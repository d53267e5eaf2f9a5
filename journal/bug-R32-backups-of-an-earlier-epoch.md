# R32: a fork went unnoticed if the backups were older than a handoff

**Showed.** Three of four homes were restored from before the last handoff, and went on to change cohort twice. The fourth voter, which alone had the saved writes, came back and
dropped its data with no warning. It is a gap in the fix of [K3](bug-K3-old-disks.md).

**Cause.** Only certificates of the holder's own cohort were compared with its history. The other history never had that cohort, and any later epoch was taken for a descendant.

**Fix.** Before a voter gives up its epoch for a later one, it looks for proof that the later one cannot descend from it: another cohort in its own epoch on the path, or a handoff at or below
its committed height ([not of a half](bug-R33-captured-half-halts-a-voter.md)). It then stops and warns, as at any fork. Standbys do not, since retired keys can show them a false path, and would then halt them for good.

**Test.** `TestAVoterKeepsItsHistoryWhenTheBackupsAreOfAnEarlierEpoch`.

**Cost.** None within the bound on faults.

**Left open.** A proof skips all the epochs that it can, so a rival that is longer and two or more epochs ahead looks like a true descendant. `TestAVoterKeepsItsHistoryHoweverFarTheOtherHasGone` shows it, and is marked.
The rival is serving by then, so what is lost is the last copy and the warning.
A voter whose seat has lapsed does not look either: `TestAVoterKeepsItsHistoryHoweverLongItWasAway`, also marked. Letting it look passes that test. But a long sleeper is whom retired keys can fool,
and they could then halt it for good.

**What failed.** Reading the holder's epoch from the last eight links, which every holder stores whole: they are skipped when sent. Sending them would lengthen every stale client's proof, and move the limit only to eight epochs.
Comparing blocks' times is no proof, since time goes back after wrong clocks.
