# Noticing lost writes

**Problem.** With `*.log` deleted in every home, ec1a25e proved saved keys absent. A restarted voter asks a super-majority where the arc stands, which
covers a minority of old disks. When all have lost the same tail, they agree with each other.

Reading Pebble's `open.go` showed what it forgives: any missing log, a last log that ends anywhere, and a manifest whose last edit is cut off. The last of these
leaves a *hole*: a flushed table is forgotten, its log is already gone, and later logs replay on top. It also showed the reverse. A missing or short
table, or a missing manifest, gives an error that is not marked as corruption, so the peer exited at every start.

| Option | Why not, or what it gives |
|---|---|
| Require that a log exists | Catches the example. Not a cut log, a hole, or `data/` from a backup. Kept only for stores of format 1, which have nothing else |
| Flush at a clean stop | Makes the example lose nothing at all, and does nothing for a kill. Kept |
| A count of synced writes outside the store, synced too | A second sync for every vote |
| The same, not synced until the store closes | **Chosen.** A power loss can only lower it, so it never accuses falsely. It costs one `pwrite` a sync |
| Pebble's sequence number as that count | Blind to holes |
| A merge operator that sums writes | Sees holes, but the merger's name is in the manifest of every existing store |
| Each write sets a key for its number and single-deletes the one before | **Chosen.** A hole leaves two keys. The pairs cancel at a flush |

**What to do on a loss.** Setting the store aside was simplest, and would turn 20 lost keys into a lost arc when every home has the same damage. A store
that has only lost its tail is a state that it once had, so it is kept, and its voters become blank, as if wiped: they count for nothing until a
super-majority of others has answered. If all are blank the arc refuses, and the stewards decide. A hole is a state that never was, and is set aside.

A missing mark counts as a loss. That costs an owner who moves only `data/` some time, where the other choice could cost an answer.

**Result.** Six kinds of damage to each file of a killed store, 66 cases: 30 lost nothing, 11 were noticed as a lost tail, 25 as corrupt, and none was silent.

**What failed.** The first version made the home's directory itself, before Pebble did, and did not sync its parent. Three crash tests then lost whole stores.

**Not covered.** A whole home that goes back, mark and all, and a disk that lies about syncs and loses power. Both still count against f.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Restarts

A peer cannot notice every old disk. So after every start it sends a fresh nonce to the members, and signs no vote, timeout or read
until it has caught up with the highest certificates of q voters that answered. Those q may all have old disks, so a voter also waits up to 5 s
for every other voter and standby that is not down, and fetches whatever any of them proves. If more than f voters are starting together, it waits for those that seem down too. It then sits out the eight rounds after the highest that anyone reported, and
the coordinator uses those up at once with empty blocks. If more than f sit out, as after a power cut, or the coordinator itself
restarted, it starts a new term under itself.

A holder that began from a copy with no earlier record of the arc is *blank*, which is also how a wiped voter looks. Its answers count towards
nobody's q, and it signs nothing new, until q *other* voters have answered it and it has a certificate four rounds above theirs: it may have forgotten one that high. An old disk counts against f.

### More than f old disks

| Who can be heard | What happens |
|---|---|
| A peer outside the cohort that knows a later one | A voter that starts asks the six nearest, within the same 5 s, and then the first 32 that it hears from. It signs nothing more in the old epoch |
| A voter or standby with the newer blocks, within those 5 s | The others catch up from it. If it has pruned the blocks that they lack, and at most f voters can vouch for a copy, the arc refuses and the others warn |
| Such a holder, but only after the others have gone on | The arc has two histories. Each holder that meets the other one keeps its data, stops, warns and tells the rest. The stewards recover the arc from the peers that they leave running. If the others have since changed cohort, they serve on, and only the returning holders stop |
| Such a holder, when the other history has pruned the blocks at its height or is epochs ahead | It asks their voters, keeps its data, leaves its seat empty and warns. They serve on. A holder that crashed within about 150 ms of a write may not know that it was committed |
| None, but a client has seen the newer state | Each of its requests names the greatest height that it has seen, and its last certificate's block, term and time. A holder that lacks any of those refuses that client: it knows each term's first block, which a certificate names and which no two starts share. A writer has that certificate in its receipt. A reader has the same facts in its answer, under the voters' signatures. Go clients keep this between runs |
| Nobody | Homes that were copied back start blank, so the arc refuses until the stewards recover it. If every voter knows that its disk went back, it waits for the stewards. After other restores it serves the older state, even if only one voter does not know, or was stopped and missed the writes |
