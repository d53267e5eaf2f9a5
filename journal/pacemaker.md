# Choosing and replacing a coordinator

A coordinator sends nearly everything, and a quarter of the peers that can coordinate have a 10 Mbit/s uplink. Eight mechanisms judged
coordinators, and none looked at the uplink. One that lost power was replaced only after a client had given up on it. The prototypes
(`experiments/waits` at 94f8069) mended both, but told everyone each peer's true uplink.

## What each step gained

`home-storm` in the simulator, in the storm's minute, as p50 / p99 / p99.9 in ms. Each row is one run.

| Build | Peers, seed | Writes | Reads |
|---|---|---|---|
| Prototypes, on the old network: before | 320, 1 | 380 / 1,023 / 1,538 | 197 / 486 / 937 |
| + a coordinator with room | | 354 / 793 / 2,515 | 190 / 314 / 720 |
| + all arcs at once, and fast failover | | 351 / 531 / 1,368 | 190 / 341 / 633 |
| Over TCP: before | 320, 1 | 379 / 1,070 / 2,200 | 196 / 512 / 1,450 |
| + both steps | | 363 / 924 / 1,670 | 193 / 425 / 843 |
| On the link layer, with the shortcuts across arcs (80dce3d) | 320, 2 | 362 / 2,050 / 4,420 | 192 / 1,170 / 3,450 |
| + room | | 342 / 561 / 2,170 | 187 / 374 / 637 |
| + silence (948d7ea) | | 341 / 536 / 850 | 187 / 379 / 624 |
| 80dce3d | 1,280, 2 | 378 / ∞ / ∞, with 2,039 unanswered | 194 / ∞ / ∞, with 4,902 |
| + room | | 345 / 754 / 3,280, with 6 unanswered | 188 / 523 / 1,390, with 12 unanswered |
| + silence | | 345 / 706 / 2,690 | 188 / 510 / 1,090, with 8 unanswered |

Over TCP, loss hides most of the gain. Room is what keeps a large ring from collapsing, and silence mostly shows at p99.9.
A write sent within half a second of its coordinator's loss of power (`BenchmarkSilentCoordinator`, the median of 15 seeds):

| The arc's other load | Before | After | Prototypes |
|---|---|---|---|
| 30 reads a second | 1,545 ms | 458 ms | 1,000 ms in the storm, from 1,870 |
| 1 read a second | 1,539 ms | 829 ms | |

## Finding who has room

| Option | Verdict |
|---|---|
| Peers publish a rate, and the best leads | Argued only. A liar would claim the most, and lead every arc that it votes in |
| Time the coordinator's own blocks | Argued only. It cannot tell a slow uplink from slow voters, and says nothing of the heir, so an overloaded arc would try each in turn |
| Take the link layer's estimate | Argued only. It learns a capacity by filling the line, which a voter that has never coordinated has not done |
| **Each times itself with a burst, and answers yes or no** | Taken. The nearest yes wins, and voters go on timing whoever leads |

On the link layer, uplinks of 1.25, 3.75 and 12.5 MB/s measured 1.1 to 1.4, 3.0 to 4.2 and over 6.3. Four things went wrong first:

- Fast uplinks measured anything from 5 to 30 MB/s, since a burst leaves within the jitter, and the role moved between equals. Rates now stop at 9.
- An uplink that was full of parcels or answers measured a third of its rate, and passed to an equal. What a peer has lately sent now counts as a least rate.
- On 1 Mbit/s uplinks the bursts outlasted the trial, which began again at once, and 3 seeds of 4 answered almost no write. More padding now waits for the first to be echoed.
- Each handoff gave the role back to the nearest voter, which passed it on again: 7 of 33 passes in one run. A cohort now names its first coordinator, and there were none.

## Telling silent from busy

The prototype shortened the wait of a voter that held a late entry. That needs a client to notice first, and reaches few voters behind NAT.
A heartbeat from the coordinator would cost every idle arc. So voters notice a gap in traffic that was flowing anyway, and ask.

In the first minute of `home-import`, which overloads every uplink, 7 of 2,838 complaints were of silence. The rest, of late entries and slow
commits, still changed terms about 260 times. Nothing here mends that: it needs admission by delay, and voters that pass blocks on.

Two costs remain. The next in turn takes over from a dead coordinator whether or not it has room. In one run with every step built, four of the storm's five
failovers were followed by a pass 1.1 s later, and write p99 was 514 ms, against 393 when calm. Voters could be told beforehand who has room. And a heartbeat that is lost twice makes a stray
complaint, which f liars can add theirs to ([R1211](bugs/R1211-one-lost-heartbeat.md)).

## What became of the eight

| Was | Is |
|---|---|
| patience, the relays' timing, withheld certificates | deadlines, from one timeout |
| crawl, grudges, placement's demotions | one score |
| relief, placement's passing back | one question about room |
| leeway | gone |
| strain, heavy apps | still there, as allowances for a busy machine and for a flood |

Crawling and withholding are now one measure: from a vote to the commit. Timing only one block at a time left a hole once several
were in flight, since one signed during another's turn had no deadline. All are timed now, and only those that do not overlap are scored.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Changing term

Every step goes through the next coordinator. If f voters or fewer accept connections, others make up f + 1, and stand in through relays.

| Message | Sent when | Binds its signer to |
|---|---|---|
| complaint | the coordinator misses a deadline, is down, or proposes an invalid block | nothing |
| term end | the next coordinator holds f + 1 complaints | nothing: it is the proof that obliges all to time out |
| timeout | a voter sees a term end | never voting in an earlier term; it reports the voter's highest certificate |
| pass | a coordinator is stopping, has restarted, or has found an heir | nothing: voters that have no complaint of it send complaints for the term it names |

Each vain complaint goes to one more of the next coordinators. It asks for later terms than a pass could, which voids any complaints that the coordinator has kept.

A voter whose uplink would be half filled by the arc's blocks says so every 5 s. The first complaint passes over it, if another may be much faster and no term has lately failed.

### Deadlines

A term's *timeout* is 500 ms plus four round trips. It doubles at every second term that fails, up to three times. A voter adds what its own syncs take over 100 ms, up to 900 ms.

| The coordinator must | Within |
|---|---|
| answer a voter that has stopped hearing from it | two round trips, and at least 150 ms. The voter asks after five of the usual gaps between messages, at least 150 ms, or 150 ms after it hands over an entry |
| certify a block in a new term | two timeouts |
| certify some block while an entry waits | one timeout, or two for a term's first block, and more for large entries. Twice that in a busy arc |
| commit that entry, unless the arc is busy, or any that a voter has signed | four times that |
| save four of an app's writes for each small one that it answers after its deadline, having had that for 3 s | 20 s |

The receipt's is the rule that a liar cannot bend. Other entries do not lengthen it, nor does the round trip to the coordinator, and a block that
commits the entry without a receipt does not restart it. An arc is *busy* for that long after a block of 8 KiB or more, or the offer of a parcel.

A busy arc replaces a dead coordinator before any client gives up. In a quiet arc the first late request starts the clock.
Voters do not time reads: a client sends those to other voters, and then also as a transaction.

### Which entries are timed

The coordinator must take whatever a voter times, so a voter relays and times only a few entries. The rest wait their turn, and their clients
send them to the coordinator too.

It times 32 KiB from apps in turn, or in a busy arc its share of what is committed in two timeouts, 32 KiB from peers that finish transactions, and 16 KiB that each other voter has found to be late. Entries of over 16 KiB go one or two at a time.

A write that is past its deadline is dropped at once. One that was sent late, that a voter times, or whose intent another arc holds, may stay 20 s more.

### Room

A coordinator that lacks room asks who has more, and the nearest yes wins.
So a liar cannot outbid a nearer voter that has enough, and is then timed like any other. With carriers it may keep the role on a slow line, which costs each write one to three round trips. A peer with no UDP counts as having about 8 Mbit/s.

| The coordinator | Asks | For |
|---|---|---|
| would send over a quarter of what its uplink carries, without carriers | all, every 15 s or when that doubles | 1.75 times the arc's share of its uplink, and over 4 Mbit/s. Arcs share an uplink by their loads |
| has work waiting behind 120 ms of sending | all, at once | the same, and prefers one with 40 Mbit/s to spare |
| is *starved*: stalled for 400 ms more than a quarter of the time, or late by a lasting 20 ms | all, every 2 s, once its term is 5 s old | timers three times as punctual and under 10 ms late, and an uplink that carries the load |
| has room | nearer voters, every 15 s | eight times its highest load of the last few minutes, and a yes twice running |

A voter that was deposed is not asked for 5 s, or for 5 minutes if that has lately happened before. A starved coordinator takes one last.
Stalls make an uplink read low, so the role leaves one that is under half full only between punctual machines.

A peer of a busy arc times its own uplink, with three bursts of 96 to 288 kB, every 1 to 16 minutes. That tells 10 Mbit/s from
30 and from 100. The link's pacer overrules a figure that is twice its own. A busy arc's coordinator begins the next epoch if it keeps its seat, and otherwise the nearest voter does.

### A busy coordinator stays

| Load | What holds the role still |
|---|---|
| Long messages, or slow answers | Silence counts only from a coordinator that is not new, has had time for any long message that it announced, is spreading no large write (8 s for each MiB), and has lately answered in half the time. That time doubles with each recent term that ended in complaints |
| Busy CPUs | A voter adds eight times the recent lateness of its own timers, at most 8 s, to every deadline. A coordinator that alone is slow is replaced. With half of the CPU that they need gone, arcs can leave writes unanswered |
| No super-majority | A coordinator that answers is not blamed, until two timeouts after enough voters are back |
| Slow uplinks all round | A voter whose own uplink carries under 8 Mbit/s allows a broadcast as long as it would take itself, down to 1 Mbit/s, once it has measured that. No entry is due any later |
| More requests than the voters can check | One that runs late and holds 1,024 refuses, unchecked, an app that has a request waiting for its turn there, unless the coordinator has stopped |
| Large reads on a slow uplink | Answers of 16 KiB or more wait for room in a window, which shrinks when read rounds take 150 ms over a round trip. So proposals do not queue behind them |
| One app's flood | Voters neither relay nor time the writes of an app that gets 32 KiB committed within two timeouts. The rest are refused |
| More large writes than the arc can spread | Once one that a voter timed has run out in a busy arc, it relays and times no new one for 10 s |
| A backlog that a new coordinator inherits | Its first block is empty, and the next are small. It may pass the role to a voter with room, but that one must first serve what it was left |

### Scores

| The coordinator | Counts as |
|---|---|
| loses the role without passing it, or passes it outward within 5 s of taking it | one failure |
| *crawls*: six commits in a row take over 150 ms, three round trips and their sending, which is up to two timeouts, or 1 s for each MiB. After 17 s of slow commits it is four times what the voter would need | a complaint, and two failures |
| keeps a commit from the voters | two failures |
| *swings*: its blocks' times move by 15 s against the voter's clock four times, each within 30 s of the last | a complaint, and two failures |
| earns complaints with a pass, and loses the role with those unspent | two failures |

From its second failure a voter is *shunned* for 5 minutes, doubling to 6 hours. Others are asked first, no pass to it is followed, and it is deposed
if an epoch begins under it. A voter that shuns more than f coordinators shuns none, since the trouble is then not theirs.

A complaint is good until its term, so a liar can keep some, and take back a role that it has passed on. So no voter follows a pass from one coordinator that has failed twice to another, or to itself.
