# Request ids are not data

An arc remembers each request's id for 91 minutes, at 195 bytes. They counted as data, so 20 minutes of overwrites split an arc for good. After a split, `usage` left out those that a half had inherited.

- **Packed.** A request that names one position and returns no values can only be asked about by its own resends. Its memo keeps short hashes and small numbers: 83 bytes with its key, against a goal of 80. `txn/memo_packed.go` argues why short hashes are safe there.
- **Out of the size that splits.** They still count against the disk's room.
- **In `usage` after a split.** A real arc of 1.7 million records gave 145 MB of overhead, which is 85 bytes for each. `usage` is unavailable until the recount ends, which took 70 s. Inherited ids are reported but not charged: [T8](bugs/T8-counts-after-splits.md).

**They are not dropped by the minute.** That needs keys in order of time, and a lookup that knows which minute to ask. But an id on the wire is a blinded hash with no date, so each lookup would ask 91 minutes. A date in the clear would have to be signed, and is a change for clients.

| `experiments/real-data/voter -millions 8`, with 256 MiB | Before | After |
|---|---|---|
| CPU for each put, µs | 24.4 | 17.8 |
| Bytes written for each put | 2,454 | 1,179 |
| The arc, MB | 1,609 | 708 |
| Lookups of ids, of the CPU | 5.4% | 4.1% |

That is one run of each on a busy VM, and includes the [store's changes](values-apart.md). We have not measured it beside etcd.

The store's filter of ids now grows when it is full, to at most four times its share of `--memory`. That memory is beyond the budget.
