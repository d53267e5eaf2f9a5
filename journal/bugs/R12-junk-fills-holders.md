# R12: a captured arc's real junk made other arcs full

**How it showed.** A captured arc named the holders of another as standbys, and served 12 MB to peers with budgets of 10. The honest arc then refused writes as `full`.
The same came of blocks, of a copy that understated its size, and of heirs that claimed to be empty. It could also split without end, leave an archive for each
handoff, pile up uncommitted blocks, and have one small message read any amount.

**Cause.** A peer copied any cohort that named it, and ran whatever blocks it certified. Its room was one sum over all its arcs, by the sizes that their cohorts gave.

**Fix.** A captured arc that stops growing looks exactly like an honest one that is large and has nobody to hand over to. So it cannot be evicted, and the bound has to hold for every arc, from the start.

- `room.For` keeps for each arc half of what it lacks of its share. Placement sheds, and claims no room, by that.
- `room.Meter` stops copies and fetched blocks a sixteenth of the budget later. It counts bytes itself, reads an arc through when a restart, a split or deletes leave the count in doubt, and never deletes.
  Blocks that a peer votes for are not held to it: their entries are signed by apps, and count against quotas.
- A fetched block must be within the voters' bounds on work and on what is uncommitted, and a chain is left after 128 MiB of reading. An heir cannot go back to rules that had no such bound.
- A peer keeps 32 slivers in the width that an arc should have, and 16 archives of an arc.

**Tests.** `TestACapturedArcsJunkCannotFillAnother`, `TestAnHonestArcThatFillsItsRoomGoesOnServing`, `liars/captured_room_test.go` and `internal/room`. The searching liar has junk and splits among its moves.

**Cost.** An honest arc that is far larger than a peer's others is shed or `full` sooner: at 75% of what it could take before beside one empty arc, and 56% beside three.
It also did [other harm to honest arcs](../breaking-one-arcs-room.md), of which [R252](R252-no-copy-past-the-room.md) is left. Each change in a fetched block costs one more read, and an arc is read through once after a start, when it has taken a 256th of the budget in that way.

**What failed.** Giving up an arc that outgrows the budget would make the voters of an honest, full ring drop data that nobody else can take. Giving it up only without a vote fails because the colluders can hand out votes.
Giving it up only on a certificate that the peer would not have signed is safe, but the junk can stop just short of that. Trusting the cohort's tally fails because forged records can lower it at will.
The first meter weighed only at upkeep and forgot its grace at a restart, and the searching liar passed it with one restart.

**Left.** Each holding's recent blocks, up to 32 MiB, and its archives are outside the count. Claims of no room go by the cohorts' tallies, so junk that hides its size can take a peer past its capacity, by no more than that arc's room.
An arc that is captured while on rules 3 has no bound on one block's work. See also [R150](R150-empty-blocks-pile-up.md).
