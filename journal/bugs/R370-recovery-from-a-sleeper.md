# R370: a recovery from a sleeper rolled back an arc that was serving

**Found by** a tester of the operator's tools, as a suspicion. In two tries the sleeper learned of the split first. The author of the fix kept it from learning, by giving every peer a new address.

**Showed.** A voter slept through its arc's split, woke to find nobody, and said that the arc was out. `recover '*' --accept-loss --via SLEEPER` succeeded, though the steward knew running peers.
When the sleeper rejoined, the healthy half's keys went back to their old values. A plain handoff does as well as a split.

**Cause.** The steward's lookup ended at the first holder that answered, asked only about the arc's first position, and with `--via` left out the peers that she remembers.

**Fix.** Beside a recovery she keeps asking who holds the arc: at both ends and in each part that a split shows, of the given peers, the remembered ones and those that they name.
If a member of a later cohort says that it has a copy, she refuses. That is checked before anyone is halted, after the draft is made, at the last signature, and at a late `publish`.

**Test.** `TestNoRecoveryBeginsFromAVoterThatSleptThroughAHandoff`. The split was run on 16 real peers: the upper half read `old` before the fix, and `new` after it.

**Cost.** Each of those commands takes at least a second, and dials the remembered peers in spite of `--via`. To recover from an older cohort on purpose, stop the later one's holders.

**Rejected.** Refusing on the mere proof of a later cohort would leave no way out of two histories, where the stewards stop the side that they give up.

**Left.** A steward who reaches no holder of the later cohort cannot know of it, which is [R40](R40-replaced-while-running.md). She asks about at most 16 places in the arc.
