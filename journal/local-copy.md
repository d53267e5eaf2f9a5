# A local copy, with queued writes and search

**The problem.** With no signal, every read and write failed after 5 s. Each tab fetched 5 MB to show a first page of 50,000 names, and 19 MB to search them, in 8 to 10 s.
An outbox that an app wrote for itself was right for one tab, kept its copy unsealed, and stuck for ever on a request id that had passed its hour. [The manual](../docs/apps/local.md) has what was built.

## Exactly once, however late

| Option | Result |
|---|---|
| A drawn request id | It needs the ring to draw, and after an hour a write that was made and one that never left both stay `outcome_unknown` |
| An id that the app invents | At most once for good, but its outcome is forgotten too, and each takes 44 bytes for ever |
| A marker in a group that only its member writes | The first plan. Each member needs a new grant from the owner, a device that is limited to some groups has no such group, and every write spans two arcs |
| **A marker in the copied group** | Whoever may write can have one, and a write stays in one arc. It comes in the group's changes with the write's effects, so the copy knows when to stop showing a queued add on top. The price: pages must hide it, and another writer can delete it, which gives `outcome_unknown` for one flight |

Waiting writes go in *flights*: one transaction that checks the marker's version and puts the flight's id there. Four details each came from a case that would have gone wrong:

- **A refusal is written to the marker before it is reported.** Otherwise an add that failed its bound is reported, and an earlier sending then applies.
- **The marker is made by a write of its own.** A flight that checked for an absent marker could apply again once that was deleted.
- **The marker names the flight, and not only a count.** A phone that is restored from a backup gives old numbers to new writes, and would take its twin's for its own.
- **A key that a queued write changes shows a provisional version.** A second edit checks that, and it becomes the real one when the first is saved. After a lost answer the real one is counted back from the marker's, since a transaction's ops take versions in a row. A wrong count could only give a needless clash.

We let one case pass as rare, and a tester found it in a quarter of an hour: [TP1](bugs/TP1-a-delete-after-an-add.md).

## Tabs

| Option | Result |
|---|---|
| One tab leads, by a Web Lock | On paper. A phone freezes a tab in the background, which may keep the lock. Node has none, and Go another kind |
| **A log that any tab appends to, if it has seen all of it** | No lock outlasts a call, so the store is two calls and all logic is in Go. The price: each tab keeps its own watch, and two may fetch one page or send one flight |

The stores are bbolt, IndexedDB, and for Node, files whose head moves by a rename. bbolt does not build as WebAssembly, and Node 20 has no lock that a dead process frees.
Hard links were tried there first: a slow writer can take a name that a snapshot has freed.
