# Waiting after a power cut

A super-majority starts, and one member is silent. Either the power failed and that member is dead, or the disks went back to snapshots and it has the last copy of a saved write.
The voters [cannot tell which](bugs/K3-old-disks.md). The brief asks for service in the first run, and for no loss in the second, so one must give way. An outage can be ended, and a loss cannot.

| Option | Loses a write when | Costs | |
|---|---|---|---|
| Wait 5 s, as before | the holder is 5 s late | 5 s | |
| Wait an hour | it is an hour late | an hour, with no way to hurry | |
| Skip members that the disk knew to be absent | one came back after the snapshot | little | |
| Wait for the voters alone | only a standby has the write | a steward, if a voter is lost | |
| Lodge heights with other arcs | the write is newer than the last lodging, or the ring has one arc | a round trip in each write, to be exact | |
| Wait for every member after any restart of most voters | every holder goes back | a steward, even after crashes and upgrades | |
| The same, but only if the disks may be old | every holder goes back | a steward, after a power cut that a member does not survive | **taken** |

## How

A seat already lapsed after 12 hours without a super-majority. It now also lapses at a start whose disk may be old, and the same three kinds of word end that.

| Word | Why it is enough |
|---|---|
| A seated majority, and a super-majority present | At most f voters missed a saved write, and [every recovery halts one of a majority](bugs/FJ10-restored-survivors-forget-their-halt.md). A seated voter has kept its disk, or has been through this |
| Every member has shown its highest certificate, or that it has no copy, none has halted, and the voter has caught up | No holder is left to know better |
| A checkpoint drafted since the start | The stewards have given the missing members up |

A disk is known to be current if it agrees with a file in tmpfs, which has the number of the last sync and an id that each start draws. The boot's id would not do, since LVM and ZFS go back without a reboot.
The doubt is stored, so a second restart does not end it.

## Costs

- With 19 voters and 7 standbys, an arc waits only if 10 voters have rebooted or are away at once. With 4 voters it takes 3, or 2 with the last seat.
- In 12 simulated cuts of a whole ring, of 4, 7 and 19 voters, the first write took 704 to 766 ms. After crashes it took 605.
- `audit-default` cuts every peer's power amid other faults, and has no steward. On 1 or 2 seeds in 8 an arc then waits for good.
- Each sync has one more write, to memory.
- One lying member can prolong such an outage by its silence, until the stewards act.
- A snapshot of a running machine takes the witness back too. Old disks and liars together are borne only up to f.

## Checks

`models/lapse.pml` holds, and refutes four weaker rules. A sighting now carries its holder's last commit, if that is above its highest saved certificate. That change was made before its model and the searching liar's run, and not after.

In 300 random returns to snapshots, among phones and across handoffs, no answer was old. In 5 only a standby was sound, and lacked the block that had committed the last write. The arc then refused until `recover`, which kept that write.
In 3 of the first 200 the last sound voter was a phone that nobody fetched from, so a voter that waits now asks every member.
At first `found` left no witness, so a new ring waited for every founder.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| It hears | When that happens |
|---|---|
| from 13 of 19 voters, itself included, of whom 7 are still voting. After a reboot 10 must be, or just half if they have the last seat | the arc went on without it |
| from every voter and standby, that none has halted. A revoked one is left out, except after a reboot | all of them are back. A voter that knows that its disk went back also needs 7 that are voting |
| of a checkpoint under 12 hours old that accepts the outage. After a reboot, it must have been drafted since the peer started | some are gone for good, and the stewards run `ringcohort checkpoint --accept-outage`. Its age counts from the draft, so all must sign within that time. It holds for every arc. First recover any arc with under 7 voters left |
