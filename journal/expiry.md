# Expiry

Sessions, caches, locks and rate limits all need keys that expire, and none of eight common Redis libraries worked without them. An expired key must never come back,
and an early expiry loses data or breaks a lock. But voters take a block whose time is 5 minutes behind or 30 s ahead, and rings with such clocks must go on serving.

## An expiry is a delete

| Option | For | Against |
|---|---|---|
| Reads compare the expiry with a clock | no block | two reads can disagree, so the key comes back. `models/expiry.pml` refutes it (`READ_BY_CLOCK`) |
| One time in the arc's state, up to which all keys count as gone | 100,000 keys go in one block | a leap of the clocks poisons it for new keys. Marks, pins, exports and quotas would each need a rule for keys that are gone and still stored. Argued, not built |
| **A block deletes the key** | marks, pins, counts of erasures and reads across arcs see an ordinary delete | a read of an overdue key waits for one block, and a listing for one in each 2,048 keys |

A transaction deletes the overdue keys that it meets. A read has the coordinator add a chore. The coordinator's reaper finds the rest in its own copy, and makes no round until one is due.
The index is by position, since all state must follow a split; one by time would have to be rewritten at each.

A read goes by the clocks of its arrival, or a page of keys that keep lapsing would never be answered. An add with a ttl takes a write lock on an absent key, since it matters which add creates it.
The index, about 70 bytes a key, counts against the arc and not the quota, so that an app at its quota can still make keys expire.

## Whose clock

| Option | Early by | Cost |
|---|---|---|
| The block's time, as first designed | 5.5 minutes, by one liar | none |
| Hold the block's time to seconds | seconds | rings with wrong clocks stop. Not built |
| A median of signed readings | the honest clocks' spread | a further round and q signatures for each write with a ttl. Not built |
| **A fast and a slow clock in the block** | 5 s | 18 bytes in blocks that meet an expiry, and none in others |

A ttl counts from the fast clock, which may be 3 s behind a voter's. It ends by the slow one, which may be 2 s ahead. Each bound is tight on one side only, so some pair suits any voters.
The two super-majorities share an honest voter, on whose clock the ttl has passed but for 5 s, however wrong that clock is. This needs the coordinator to suit its own clock too (`TRUSTING` is refuted), so its error makes keys late.
Cohorts of different epochs may share nobody, and there the bound rests on their clocks agreeing.

Voters hint their clocks when they are a second off. Suiting every hint would let one phone make all keys minutes late, so the coordinator suits the nearest super-majority, and everyone only after two terms have ended on a block with clocks.
A liar can thus buy lateness, up to 12 minutes, and never earliness. In the simulator, with 19 voters and a ttl of 15 s, polled at a tenth of the lateness:

| Clocks | The write takes | Seen gone, after the ttl |
|---|---|---|
| true, or six that are 9 s to an hour off | 242 ms | 0.2 s |
| nine that are 6 to 20 s off | 242 ms | 12 s |
| the coordinator's is 25 s fast, or 20 s slow | 242 ms | 24 s, 20 s |
| six voters are silent, and two others are 60 s apart | 3.6 s | 68 s |

With the voters' check removed, the `hasten` liar ends a key 9.4 s early, `audit-expiry` breaks two promises, and the searching liar does harm through either bound.
With it, that scenario held on seeds 11 to 13, and the search on 600. The scenario has handoffs; splits are tested in `txn`. Its checker finds keys that go early or return, and not those that are late.

An import writes dates, so a coordinator that makes keys late could have shown an expired key again. The arc therefore remembers the latest expiry that it has acted on, and takes any date up to that as long past.
The first design deleted keys whose ttls were counted in a leap of the clocks. That is early too, so their ttls start again.

## Figures

`go test ./cmd/ringcohort -run '^$' -bench Expiry -cpu 8`: four real peers in one process, on an AMD EPYC with a load of 65 to 100 on 32 cores. Times are in ms. The command's leave out starting a process.

| Interface | Put | With a ttl | Get | Get of an overdue key | Get, put while 100,000 lapse (three runs) |
|---|---|---|---|---|---|
| Go | 4.1 | 4.4 | 0.7 | 4.3 | 64-101, 33-41 |
| mobile | 4.6 | 5.0 | 0.8 | 4.7 | 125-193, 90-94 |
| HTTP | 4.7 | 5.2 | 1.0 | 5.0 | 183-290, 69-92 |
| Redis | 5.1 | 5.9 | 0.9 | 5.6 | 26-196, 60-160 |
| command | 15.0 | 15.0 | 10.6 | 14.5 | 76-193, 109-149 |

Listing the group of those 100,000 waits until all have gone: 3.7 to 4.7 s, which is close to the default timeout. It took 5.5 to 6.0 s while each try began afresh and stepped over the store's tombstones.
Deleting costs a voter 9 µs a key, or 0.9 s in all, and 49 blocks follow one another. So on real links such a listing will time out and need a retry. Runs of 4,096 keys passed a block's work, and were cut short.

Keys without expiry have the same bytes, store accesses and allocations as before. `go test ./internal/txn -run '^$' -bench .` times one voter on a store in memory, in two runs:

| Step | Before, µs | After | Store reads, writes |
|---|---|---|---|
| put of 256 bytes | 5.0, 5.0 | 5.2, 5.6 | 2, 2 |
| one arc's vote on a transfer | 9.8, 9.0 | 9.5, 9.1 | 2, 3 |
| its resolution | 8.2, 8.2 | 8.4, 7.8 | 3, 3 |

Of the eight Redis libraries, go-redis/cache now passes. Three stop at `SCAN`, and four at scripts.
