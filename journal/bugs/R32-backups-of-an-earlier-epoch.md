# R32: a holder gave up saved writes for a history that did not have them

**Fixed.** A holder gives its copy up only on proof that the arc descends from it, or on its owner's word.

**Showed.** Three of four homes were restored from before the last handoff, and went on to change cohort twice. The fourth voter, which alone had the saved writes, came back and
dropped its data with no warning. It is a gap in the fix of [K3](K3-old-disks.md). So it was for a standby, a voter that had been away for 12 hours, a rival that had
[split](R33-captured-half-halts-a-voter.md), one that a checkpoint had named, and one in the same epoch that had pruned its blocks.

**Cause.** Any later epoch or greater height was taken for a descendant, unless a certificate that happened to be at hand proved otherwise. Blocks are pruned within minutes, and paths skip epochs, so there was usually none.

**Fix.** Two parts.

- A voter looks in a later cohort's path for another cohort in its own epoch, or a handoff at or below its committed height. It then halts, as at any fork.
- Every holder keeps *milestones*: the first and last block of each term, through handoffs and splits. One that begins from a copy takes those that more than f voters give. Before a holder
  drops or replaces its data, it asks the later cohort's voters for the milestones around its own last block. It goes on once more than f show that block in their past. If more than f
  contradict it, at both ends of its arc, it keeps its data, leaves its seat empty and warns.

Terms are enough, since two histories part only where more than f voters restart, and those open a term. The second part stores no halt, so the word of voters that retired keys made up holds a sleeper back only until its next checkpoint or start. Their other ways are [R100](R100-retired-keys-halt-a-sleeper.md).

**Tests.** `TestAVoterKeepsItsHistory…`, and `node/descent_test.go`, where each case has a control with no restore.

**Cost.** A holder that cannot catch up by blocks takes one more round trip, and keeps the arc for as long as f or fewer of the later voters answer.
Each holder's ancestry has up to 4,096 milestones, about 80 kB, and it gets them from each voter after a copy. There are two new kinds of message.

## After 2,000 terms

**Showed.** Milestones reached back about 2,000 terms, which is some weeks in a busy arc. An older holder logged that nobody could tell, and gave up its data.

**Fix.** Two parts, and neither works alone.

- Milestones that leave the ancestry go to the arc's *past* (`blocklog.Past`), which holds 131,072. It is stored by arc, so handoffs move nothing, halves share it and spares keep it. Members fetch it in pages.
- A holder whose last block is of rules 5 gives its copy up only when more than f voters show that block. "Cannot tell" no longer frees it.

So where the record fails, the price is a holder that stays out ([R301](R301-older-than-the-past.md)), and no longer a write.

**Tests.** `TestAHolderKeepsItsHistoryHoweverOftenTheOtherHasChangedTerm`, which was marked, and `node/past_test.go`. In 24 seeds of 40 quick wipes and crashes among 5 to 7 peers, no voter lost the oldest milestone and no sleeper stayed out.

**Cost.** By arithmetic, at 100 terms a day: 1.5 MB for each year of an arc's age, which a first copy gets from every voter, so 28 MB with 19. It stops growing after about two years. It is outside the budget.

## Copies from before rules 5

**Showed.** Releases 0.1 and 0.2 kept no milestones, so for a block of their rules "nobody can tell" counted as leave to go on. The holder gave up its newer writes with a line in its log.

**Fix.** That verdict (`Unrecorded`) is deleted, with its two waits. Under any rules the holder keeps its copy, and `status` warns. So does a holder with no milestone at all, whose copy is as its
epoch began, unless the later cohort's path names its own. `ringcohort rejoin ARC` gives up that one copy, where deleting `data/` gave up all. If more than f voters contradict the copy it needs
`--accept-loss` too, and it refuses a halted arc, whose recovery may rest on the copy. The owner's word is not stored: it ends with the peer's run, or when the copy changes.

A first trial kept the old verdict while the *later* cohort had old rules too. That left the same loss during an upgrade.

**Tests.** `TestAHolderKeepsAHistoryFromBeforeTheUpgrade`, which was marked, `TestAHolderKeepsAHistoryThatNobodyRecordedUnderOlderRules`, `TestAHolderWithNoBlockToAskAboutKeepsItsCopy` and `TestASleeperThatStaysOutRejoinsOnItsOwnersWord`.
`TestAPeerThatKeepsAnotherHistoryRejoinsOnItsOwnersWord` runs the command on real peers.

**Limit.** A sound holder that a ring of 0.1 or 0.2 went on without, because it was off or was upgraded first, can stay out of its arcs until its owner runs `rejoin`. It cannot rejoin unasked without risk, since the record that would tell it from the last holder of saved writes was never written.

A peer that left at a handoff keeps only a spare, and does not ask.

## What failed, or was not taken

| Idea | Why not |
|---|---|
| Keeping the data whenever voters cannot tell, with no longer record | Tried. Every phone that was off for some weeks stayed out of its arcs |
| Rejoining, with the old copy set aside | It needs room for the arc twice on every such phone. Erased within 16 hours it saves nothing, and kept longer it keeps deleted values on a connected peer. It would warn after every long sleep, so nobody would act on the one true warning |
| A hash chain or an accumulator | The voters need the old links to prove anything from it, so it saves no storage |
| Keeping only milestones at which more than f voters restarted, or the longest pauses | No block records such a restart, so the marks could be lost unseen, and the holder would still give up without proof |
| Milestones in the arc's data, where a copy brings them once | It would add a write to every block, and a split would have to copy them all |
| The holder's epoch in the last eight links | They are skipped when sent, and would move the limit only to eight epochs |
| Comparing blocks' times, or keys' versions | Time goes back after wrong clocks. A key that the rival never had looks deleted |
