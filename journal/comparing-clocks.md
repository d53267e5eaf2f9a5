# How a peer learns that its clock keeps it from voting

This is the fix of [PC24](bugs/PC24-a-wrong-clock-was-a-hidden-absence.md) and [PC26](bugs/PC26-newcomers-with-wrong-clocks-stopped-an-arc.md). Only the last option was built; the rest are argued.

| Option | For | Against |
|---|---|---|
| Count the proposals that it refuses | no messages | A wrong coordinator makes every sound voter decline. Newcomers and idle arcs see no proposal |
| Go by certified blocks' times | no messages, and proved | An idle arc's time is old, and after a leap it stands in the future |
| Voters judge a candidate's clock | covers a peer that does not check | It changes signed messages and who may be seated, and a liar can misstate its clock anyway |
| Withdraw the whole reach | the contact tells every arc | One captured arc could drive a peer out of all its others |
| Ask the arc's voters, and decline that arc | works when idle, and needs no new rule for seats | two new messages, which version 0.4 skips |

Declining takes q voters on one side, so f liars cannot cause it, and the arc has a super-majority without those that decline. Warning takes f + 1, so both sides of an even split warn, and neither declines.

What voters sign, and how the next cohort follows from their reports, are unchanged. Any peer could always decline, or say that it is behind. No model was changed, and the searching liar has no move that misstates a reading.

## What it turned up

The new messages changed which bits `audit-default` flips on a damaged disk, and the scenario failed. The simulator ended the peer at a record that did not decode, where a real peer copies the arc again.
That peer was then a dead member when every machine restarted, and three arcs waited for it, as they must. Scenarios now let a damaged peer repair itself, and the same run passes.
