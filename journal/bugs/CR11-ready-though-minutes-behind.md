# CR11: newcomers that were minutes behind counted as able to vote

**Found by** a tester of the core, on real peers. It is what [SA1](SA1-new-voters-flood-their-links.md)'s fix left.

**Showed.** Three peers on 4 Mbit/s joined four founders, and an app saved 45 MB. They were seated, and the arc served nothing for 93 s.

**Cause.** A peer is ready within 64 blocks or 30 s of the voters, whatever their bytes. A learner also asked again for large blocks that were still on its line.

**Fix.** The roll call before a change counts a peer only if it lacks under 1 MiB, or has fetched within 9 s all that it lacked at its last answer. A learner waits twice as long as answers have taken.

**Failed.** By reasoning: a bound on bytes alone would seat nobody under heavy writes, since a learner fetches every 2 s. Demanding the voter's own height would add seconds to every handoff under load.

**Test.** `TestNewcomersThatLackABurstAreSeatedOnlyOnceTheyHaveIt`.

**Cost.** Such a change, or a `leave`, waits for the newcomers' lines, even past the minute. The old voters serve meanwhile. A burst in the last seconds before the change still goes unseen.
