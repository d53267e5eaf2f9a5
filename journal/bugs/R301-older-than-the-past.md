# R301: a holder that is older than its arc's past stays out

**Fixed.** A holder whose last block too few voters remember stayed out of that arc until its `data/` was deleted. `ringcohort rejoin` now gives up that one copy.

**Open.** A peer whose copy is too old for the voters to remember stays out of its arc until you run `rejoin`.

**In full.** A peer whose copy is so old that too few voters remember it stays out of that arc until its owner runs `rejoin`.

**Concerns** volunteers.

**Found** by the author of [R32's fix](R32-backups-of-an-earlier-epoch.md#after-2000-terms), whose price it is.

**Shows.** Nothing was restored, but f or fewer voters remember the holder's last block. It keeps its copy, deleted values included, and warns until its owner runs `ringcohort rejoin ARC`. It loses nothing and answers nothing wrongly.

That takes about 65,000 terms, or a past that was lost: all but f of the voters that had it died or were wiped before their successors had fetched it, those successors restarted after a handoff and before they had it, or liars withheld it while other voters lacked it too.

To make that rarer, a newcomer now stores what is agreed at each answer, where it waited three minutes for silent voters (`TestANewcomerStoresTheAgreedPastWithoutWaitingForTheSilent`).
Plain use once lost it too: [R390](R390-early-milestones-refused.md) and [R391](R391-handoff-erases-the-past.md).

**Why it stays.** The holder gets the same answers as one that has the only copy of saved writes. Any bounded record ends somewhere, and an unbounded one would let a captured arc fill disks.

**Test.** `TestASleeperThatIsOlderThanTheArcsPastRejoins`, marked. `TestASleeperThatStaysOutRejoinsOnItsOwnersWord`.
