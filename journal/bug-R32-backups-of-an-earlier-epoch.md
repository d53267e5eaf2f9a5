# R32: a holder gave up saved writes for a history that did not have them

**Showed.** Three of four homes were restored from before the last handoff, and went on to change cohort twice. The fourth voter, which alone had the saved writes, came back and
dropped its data with no warning. It is a gap in the fix of [K3](bug-K3-old-disks.md). So it was for a standby, a voter that had been away for 12 hours, a rival that had
[split](bug-R33-captured-half-halts-a-voter.md), one that a checkpoint had named, and one in the same epoch that had pruned its blocks.

**Cause.** Any later epoch or greater height was taken for a descendant, unless a certificate that happened to be at hand proved otherwise. Blocks are pruned within minutes, and paths skip epochs, so there was usually none.

**Fix.** Two parts.

- A voter looks in a later cohort's path for another cohort in its own epoch, or a handoff at or below its committed height. It then halts, as at any fork.
- Every holder keeps *milestones*: the first and last block of each term, through handoffs and splits. One that begins from a copy takes those that more than f voters give. Before a holder
  drops or replaces its data, it asks the later cohort's voters for the milestones around its own last block. It goes on once more than f show that block in their past. If more than f
  contradict it, at both ends of its arc, it keeps its data, leaves its seat empty and warns.

Terms are enough, since two histories part only where more than f voters restart, and those open a term. The second part stores no halt, so the word of voters that retired keys made up holds a sleeper back only until its next checkpoint or start. Their other ways are [R100](bug-R100-retired-keys-halt-a-sleeper.md).

**Tests.** `TestAVoterKeepsItsHistory…`, and `node/descent_test.go`, where each case has a control with no restore.

**Cost.** A holder that cannot catch up by blocks takes one more round trip, and keeps the arc for as long as f or fewer of the later voters answer. In an arc of older rules it waits 3 s and goes on.
Each holder stores up to 4,096 milestones for an arc, about 80 kB, and gets them from each voter after a copy. There are two new kinds of message.

**Left open.** Milestones reach back about 2,000 terms that had blocks, which is some weeks in a busy arc. A holder that is older than that, or than its voters' upgrade, logs that it cannot tell and gives up its data.
`TestAHolderKeepsItsHistoryHoweverOftenTheOtherHasChangedTerm` shows it, and is marked. Keeping them all would cost each newcomer megabytes from every voter. A peer that left at a handoff keeps only a spare, and does not ask.

**What failed.** Keeping the data whenever the voters cannot tell was tried, and the marked test's run with no restore then leaves the holder out for good: past the milestones, the two look alike.
Every phone that was off for some weeks would stay out of its arcs and keep deleted values. Reading the holder's epoch from the last eight links: they are skipped when sent, and would move the limit only to eight epochs. Comparing blocks' times is no proof, since time goes back after wrong clocks.
Comparing keys' versions misses a key that the rival never had, which looks deleted. Setting the data aside whenever descent is unproved would copy an arc at every long sleep, warn of nothing, and keep deleted values past their time.
