# Which arc to ask last

The clients' own choice, which this describes, has given way to [the coordinators'](busy-keys.md).

**The problem.** Asking all arcs at once commits a transfer in one block's time, and leaves an intent on both accounts, behind which
reads wait. Asking one arc last takes two blocks' time and never locks that arc's key, but holds the other's intent longer.

All figures are from the simulator, seed 1, at an 80 ms round trip with 1% loss, in milliseconds. The fixed schedules and the thresholds
were switched in builds made for the purpose.

## The everyday mix

`scenarios/short-storm.json`, over both windows. "Read count" is the client's own reads of a position, halved every 20 s.

| Schedule | Transfer p50 / p99 | Reads over 300 ms, of 16,582 of accounts | All reads' p99, calm and storm |
|---|---|---|---|
| Always at once | 333 / 941 | 2,072 | 525, 520 |
| Last if contended | 334 / 866 | 1,772 | 511, 498 |
| Or if the read count passes 64 | 336 / 864 | 1,542 | 494, 470 |
| **Or passes 16** | 351 / 882 | 1,174 | 461, 420 |
| Or passes 4 | 595 / 887 | 991 | 450, 370 |
| Always last | 616 / 912 | 1,152 | 554, 457 |

16 gets most of the gain while about half of the transfers still go at once. No schedule brings the reads' p99 to 300 ms, which would
allow about 730 slow reads of accounts: one of a transfer's two keys is always locked, and under Zipf that one is often popular too.
Getting there took [reads that see past intents](reads-past-intents.md).

### With those reads

An intent on a key that is asked first now costs its readers about four times what one does when both arcs are asked at once. So a key
goes last only if it is read that much more than the others. These runs are the scenario's first 30 s, with 7,070 reads of accounts.

| Last if its read count passes | Transfer p50 / p99 | Write p99 | Reads of accounts over 300 ms | All reads' p99 |
|---|---|---|---|---|
| 16 | 339 / 697 | 672 | 261 | 264 |
| **16, and 4 times the others'** | 337 / 686 | 664 | 222 | 261 |
| 16, and 8 times | 336 / 687 | 661 | 251 | 270 |
| 32, and 4 times | 333 / 684 | 651 | 269 | 271 |
| 64, and 8 times | 330 / 667 | 633 | 276 | 281 |
| Never, nor if contended (a53863c) | 327 / 502 | 408 | 304 | 290 |

## One hot account

`scenarios/hottest-account.json`: 1,000 transfers and 5,000 reads a second on one account, for 20 s.

| Schedule | Transfers answered, p50 / p99 | Reads answered, p50 / p99 |
|---|---|---|
| Last, by the client's own traffic | 99.96%, 1,040 / 1,510 | 10% |
| **That, and the coordinator asks to go last** | 100%, 1,050 / 1,760 | 100%, 617 / 1,980 |

The first row was a surprise, since the busy client did put the account last. The cause was five resends a second from new clients,
which knew nothing and asked both arcs at once; without resends every read was answered. A waiting read then held a new intent back
for 250 ms, but an intent there lived for a second, so the key was never free. An app with many phones would do the same all day.

Only the coordinator sees all of a key's reads. It now sends such a vote back unqueued, and the client asks again with the other
arc's yes. That costs the client nothing, since the other arc is voting meanwhile. It is one peer's word, so it is heeded once for each
attempt, and the coordinator takes the vote the second time in any case: two busy keys cannot put each other off.

Waiting reads were later allowed to hold an intent back for 1.2 s. With that and other changes to agreement:

| Schedule | Transfers answered, p50 / p99 | Reads answered, p50 / p99 |
|---|---|---|
| Always at once | 22% | 1% |
| At once, unless the coordinator asks to go last | 46% | 7% |
| **Last by the client's traffic, or the coordinator's word** | 100%, 1,080 / 2,660 | 100%, 562 / 985 |

So the coordinator's word copes with a few uninformed clients, and not with 1,000 such transfers a second from a standing start. The likely
reason is that intents pile up in the second before it has counted any reads, and a retry then passes for the second asking.

## The stall at a change of epoch

The transfers' p99 stayed at 2.7 s, and in some runs 3% were refused, all around a change of epoch in the hot account's arc. The change
itself took half a second. The rest came after it: the coordinator began again with 64 kB blocks, where the load needs 220 kB, and
they grew slowly because every entry was charged for a certificate that the block holds once. The queue reached 1,000, the coordinator
refused some votes, and the client took the arc for overloaded.

A coordinator that stays on now keeps its block size and its queue. The first try at that made one seed in three much worse, with a
stall of 5 s. The epoch's first block was now large, voters that had not yet heard of the epoch dropped it, and a large block is not
sent again for seconds. So the first block is empty by rule, as it had been by luck.

## What still stops the goal of 1.5 s

Four seeds give a p99 of 1,490 to 1,800 ms, with every transfer answered. In most seconds it is 1,150 to 1,350 ms, so there is little room for
the start, when nobody knows that the key is hot, or for an epoch's three empty blocks. A new coordinator still begins with small blocks.
The median is 1,020 and not 620 because blocks are hundreds of packets long. Each then loses one on the way to nearly every voter, and a
round takes 187 ms instead of 85. The simulator has no congestion windows, so real TCP at that loss may do much worse. Parity on
proposals, or smaller evidence, is what to try next.
