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

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Across arcs

An attempt commits if and only if every key is covered by a certified yes that is not taken back. A yes locks the arc's keys, absent ones
too, and stores the signed request as an intent. The client has its answer when it holds every yes, and then sends
each arc its word, or the others' yeses, to resolve it. One certified no aborts the attempt. Voters refuse evidence from an arc that has none of its keys.

| Schedule | Used | Client waits | Entries, with two arcs |
|---|---|---|---|
| all arcs at once | by default | 3 round trips | 4 |
| one arc first, and the others on its word that it is idle, or else with its yes | for large writes on no busy key, so that overloaded arcs serve the same ones | 1 more, or two votes in a row | 4, or 3 |
| the busiest arc first, and the others on its word | for adds and inserts on a busy key and one with 4 reads a second and an eighth of its load, or any if it is not read itself | 3.5 | 4 |
| one arc last, once the others' blocks are certified | for a busy key | 4.5 | 4 |
| one arc last, given the signer's word | for a key with 16 transactions a second, or 40 reads | 6 | 3 |
| one arc last, given the others' yeses | for such a key where no word counts, or one that a member may not lock | 5.5 | 3 |

The last arc has the others' yeses by the time that its own is committed, so its intent is hardly in any read's way. Given them
or the word beforehand it places none, and then no other arc's outage can freeze its keys.

Only a coordinator sees all of a key's traffic, so it says which keys are busy, and a new client does as well as an old one. If several arcs have one, the busiest goes last.
One that goes first takes an intent, so the other's outage can freeze it.

Coordinators also tell each other of the votes that one of them waits for, which saves half a round trip where no word is awaited.

An intent waits for its other arcs, so the client signs only once each has committed a block in the last 10 s. If it has seen none, a holder shows one, in one round trip. A quiet arc runs a probe, in three. A client that is [at work](life-before-a-transfer.md#a-client-at-work) skips this.
So must an arc that has been silent for 1.5 s, and all arcs for a while after a timeout.

### The signer's word

| Secret | Means | An honest signer shows it |
|---|---|---|
| a position's | it has a yes | to resolve intents, or to the arc that votes last, once its coordinator has said that it has a new block |
| the other | the attempt is taken back | if it has shown none, and an arc has been silent for 1.5 s or the call times out |

So a plain yes is *provisional*, and proves nothing to another arc or in a receipt. A finisher makes it *firm* by showing that every other arc has answered, and it then cannot be taken back.
A receipt has the resolutions' results in its place. Members' writes, loans, pins, large writes and those that ask for a receipt at once have no hash locks, and their yeses are final.

A false word applies part of a transaction that its signer may write in full, or shows a get a value and then takes that back. It gets no receipt, and excuses no deadline.

| An arc goes out | Keys in the others |
|---|---|
| while all vote at once, or before the last has its word | are free within 2 s |
| in the half second after it got the word, or as the signer is cut off, or in an attempt with no hash locks | take only adds that fit either way, until it is back |

### Locks

| | `exists` | read | `add` | `append` | other write |
|---|---|---|---|---|---|
| `exists` | share | share | share | share | |
| read | share | share | | | |
| `append` | share | | | | |

In escrow, an add gets a yes if every bound, its own and the pending ones', holds however the pending adds end. It
gets a no if its bound fails however they end, and otherwise waits. Appends avoid queueing by going last, which only one arc can.

Age settles a conflict. A request waits for younger intents, and keeps further ones off the key. A write waits 1.2 s for older ones too, unless another arc says that its intent is in an older request's way.
Otherwise it is refused, and tried again with the same age. No reader joins others' locks while a write waits.

### Reads and intents

A get whose key has an intent that writes it waits until the coordinator holds the votes or the word that decide the attempt, and not for the
block that resolves it. Each voter checks those votes, applies the resolution to a scratch copy, and signs the answer from that.
Gets wait during about 2 round trips, or 3.5 to 5 if one arc goes last.

Listings wait for the block, and so does a get that asks for a mark or meets an insert. A lone get learns the newest pending insert, and asks again to wait only up to that. A scan's page ends before a locked key, unless that is its first. While a read waits, the coordinator holds new intents on its key back for up to 1.2 s, unless one there has lasted that long.

### Reads of several arcs

The client reads all the arcs in rounds, with no lock. Versions never repeat, so it has one instant's answer when two rounds agree, or when three do in all arcs but one.
An absent key goes by its arc's count of deletions, which takes a further round. Large values are fetched only once.

If four arcs change in one round, the read goes as a transaction. After a quarter of the timeout, three will do, or two and then any in the next round, or two in the second round, or one while another arc's look is overdue. So does one with checks, or whose keys were all lately slow to lock. It locks only once every arc has committed a block for it
within the last 1.5 s.

### Sharing an arc

Apps get equal bytes of a full block. Withdrawals, and votes that have spent half their life in the queue, take turns apart from an app's new work. An app with a backlog is refused more.

### When the client dies

After 1.5 s, the coordinator of an arc with an intent collects the missing votes with the stored request and resolves
it. It waits up to 5 s while clients are slow.
A coordinator may lie, so the other voters do the same after 20 s, 5 s apart. They also see to expired votes that it has left for three hours.
If the signer's card has expired or been revoked meanwhile, the keys stay locked until the attempt's deadline,
which is at most a minute away. While another of the transaction's arcs has no super-majority, they stay locked.

An applied yes is kept past its hour until each other arc certifies a horizon: a deadline up to which it has no
intent left.
