# Entries, and dating a first write

A design. Only its model is built.

## The problem

Pages on mobile links send 1.7% of all writes, so their usual first write is the p99. It takes about 750 ms in the simulator
([first contacts in wide arcs](life-before-a-transfer.md#seeds-that-hold-nothing)), and the goal is 700. A page opens a seed's door, the seed fetches the arc's proof and time,
and only then does the page sign and send. A throw-away prototype sent the signed write in the first packet to two *entries*, public peers that know every coordinator.
It reached 623 ms on 1,024 arcs, but 200 ms of its gain came from dating that write by the device's own clock.

## No safe form of that exists

Take two runs. In one a device with a right clock signs at noon. In the other its clock is three hours fast, it signs at nine, and a liar keeps the write until noon.
The bytes are the same, and so is all that the voters know. Any rule that takes the first write takes the second, three hours after its sender was told `outcome_unknown`.
Lasting ids stop it from applying twice, but not from applying late. `models/dating.pml` refutes it as `BLIND`.

So a write must name something that the ring made lately, and a device that has nothing must fetch it before it signs. The write cannot ride in the first packet.

| Device | What dates its first write | Trips before it signs |
|---|---|---|
| ran before, since its last boot | a stored certified time, counted on by the boot's monotonic clock. That can only be too early, which is refused and costs a retry | 0 |
| has only its file, or is a page | a certificate that the entry has at hand | 1, or a door's 2 |

Reads need no date, so they can ride in the first packet.

## What entries can still gain

An entry keeps each arc's proof and a recent certificate, answers with them at once, and opens its link to the coordinator meanwhile. By arithmetic, at 135 ms from a mobile link,
85 between peers and 190 among the voters:

| First write, mobile | Today | Entries | With the device's clock |
|---|---|---|---|
| Page | 737 | 652, or 680 if the receipt returns by the entry | 545 |
| Phone with only its file | 595 | 545, or 460 if it then writes to the coordinator itself | 410 |

So 700 is within reach, by under 50 ms. A write needs a time under 20 s old today, and a transfer a block under 10 s old. No entry can keep 1,024 certificates that fresh:
that would be 100 kB/s each. Any certified time within 18 minutes is enough for safety if the device's clock agrees with it, so the 20 s should go first. A transfer would still wait for the entry's fetch.

## The table

| Rule | Why |
|---|---|
| A post names an arc, its cohort, term and coordinator, and is signed by that coordinator | a relay cannot alter it |
| It counts only if the signer votes in the cohort that the entry's own directory has proved | stronger than being near the arc. A post for an unknown cohort only sets off one paced lookup |
| One post is kept for each signer, and an entry takes the highest term that has not failed it | six liars can cost six tries, once each, and cannot push the true post out |
| A request that a post's peer does not answer drops the post | a dead coordinator does not linger |

It is not built. On 64 arcs a directory that every public peer fills gave most pages their fetch, and mending stale records at once added nothing.
On 1,024 arcs the directory takes half an hour to fill, and a record is refreshed about as seldom, so the table should be measured there first.

Forwarding is charged to the sender's card, an unproved address gets no more than it sent, and each device draws its own two entries from what its seeds name.

## Writes that land late

[PC9](bugs/PC9-a-write-lands-minutes-late.md) is the same fault from the other side: the deadline is sound, but a liar holds the blocks' time back. `models/dating.pml` has a rule with no dates in it.
An attempt names a certified height, and a voter refuses it a minute after it has signed for a later one, by its monotonic clock.

| Result | |
|---|---|
| With one liar of four, any missed blocks and any restarts, no attempt applies after the arc has served for that long | holds, in 3.7 million states |
| An attempt that names the newest height is taken, however long the arc was idle | holds |
| The height comes from the entry unproved; a restarted voter counts from its restart; a voter counts from the named block itself | each refuted |

The model has no handoff, no second arc, and no blocks in flight. It does not show that honest voters agree in time: a coordinator must drop an attempt well before they refuse it.
The rule's cost is that every write needs a height under a minute old, so an idle client pays a round trip, and an entry's stored certificate must be that fresh.
**That conflicts with the 18 minutes above.** Either PC9 stays open, or entries fetch, and a page stays at 737. This choice comes before any code, and nobody else has tried to break the model.
