# KN11: a revoked key goes on writing in arcs that heard of a raised threshold first

**Open.** A key that is revoked during a cut, while the council's threshold is being raised, can go on writing in some arcs. `revoke` names them, and another steward must repeat it.

**In full.** If a key is revoked during a cut while the council's threshold is raised on the other side, the arcs there go on taking its writes after the cut heals. `revoke` exits 75 and names them. That lasts until another steward repeats the revocation.

**Concerns** security.

**Found by** a tester of old suspicions, on real processes. In a ring of 16 peers, one or two arcs of the four saved the key's write 75 s after the heal.
The promise is that a key stays withdrawn when checkpoints miss each other.

**Cause.** To a peer that has the raise, the revocation is a former council's checkpoint. It takes one only on the word of over a third of the voters of each of its arcs ([R80](R80-former-council-and-one-arc.md)). An arc that was wholly behind the cut never has that many.

**Done.** `revoke` used to exit 0 there. It now fails, and says what to do ([ST11](ST11-revocation-not-everywhere.md)). The trial `overtaken` checks that on real processes, and that the advice works.

**Rejected, on paper.** If peers took any revocation that a lower threshold had signed, one steward could date any revocation back, and undo the raise.

**Tried, and not kept** (`experiments/open-bugs/another-arcs-word.patch`). A peer also takes the word of a super-majority of any other arc. The marked test then passes, and `TestACapturedArcCannotSpreadAFormerCouncilsCheckpoint` fails.
To the arc behind the cut, the two are the same history.

**Tests.** `TestARevokedKeyWritesNowhereThoughARaisedThresholdOvertookItsRevocation` is marked. `TestARevocationDuringACutBindsEveryArcOnceItHeals` is its control: the other side's checkpoint leaves the council alone.
