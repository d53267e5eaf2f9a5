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
