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

## Speed

`MEASURE=measure-local experiments/browser/run.sh` makes new names of uneven sizes for each run, about 10 MB for 50,000. The ring has four peers and is 80 ms away.
Peers and clients shared two cores of a machine whose load was over 200, at a lower priority. Each cell is the median of three runs, for 500 keys and for 50,000, in ms.

| | Go | `mobile` | Node | Chromium | Chromium's worst, 50,000 |
|---|---|---|---|---|---|
| Start the client | 4 | 4 | 546; 434 | 365; 392 | 412 |
| Reopen the copy, and read a page of 20 | 1; 11 | 1; 11 | 109; 132 | 85; 145 | 195 |
| A search with no hit, 1 s later | 0.2; 2 | 0.3; 2 | 15; 35 | 11; 24 | 40 |
| Later ones | 0.2; 2 | 0.3; 3 | 4; 9 | 4; 13 | 25 |
| The first of a field that is new to the copy | 0.4; 26 | 0.4; 25 | 11; 90 | 14; 118 | 121 |
| The first ever, straight after filling | 0.4; 65 | 1; 150 | 52; 312 | 32; 391 | 475 |
| A page of 1,000 | 0.4; 1 | 4; 6 | 39; 38 | 46; 39 | 99 |
| Get | 0.1 | 0.1 | 5; 4 | 3; 3 | 10 |
| Put | 1 | 1 | 10; 11 | 8; 9 | 27 |
| Put 1 MB | 18; 9 | 16; 14 | 132; 80 | 104; 86 | 162 |
| 1,000 puts, until all are saved | 2,200; 2,000 | 1,800; 2,100 | 12,500; 12,800 | 13,200; 14,500 | 19,600 |
| Fill an empty copy | 410; 5,700 | 430; 5,700 | 950; 10,500 | 700; 9,200 | 9,400 |

**A reopened copy gives its first page 0.54 s from the script's start, where the goal was 0.3.** [A kept page](#a-kept-page) meets it. The copy takes 0.15 s, and starting the WebAssembly the rest. In a quieter run that was 45 ms of imports, 115 to compile 16 MB and 100 to run Go's start-up, so no change to the copy can meet the goal.
Turning the collector off saved about 30 ms, and was not kept. **The goal of 0.1 s for a search is met, but for a field's first on a device.**

| Change | Before | After |
|---|---|---|
| The table is sealed in chunks of 32 kB, which are opened as they are read | not built otherwise; opening all takes about 150 ms in Node | a page opens one |
| Searched fields are noted in the log, and each tab extracts them in the background | a reopened page's first search, 353 ms | 36 |
| Each chunk's texts lie in one string, and the package is inlined | a new field, 168 ms | 132 |
| The network waits 250 ms for the first reads. It was measured only together with the last two | reopening, 210 ms | 132 |
| Edits that follow from each other share a flight | 1,000 edits of one key took 1,003 writes | under 20 |

The figures before are single runs.

**What is left.** Filling takes 50 pages one after another, and could list several ranges at once; on a phone's line the bytes would still take as long. A put in a page is two IndexedDB transactions and a sync.
A snapshot holds the tab up: one put among 1,000 waited 0.7 s. Each change that a watch brings costs one more small read, since only a read that the copy began can date it.

## A kept page

| Way to show something before the WebAssembly runs | Verdict |
|---|---|
| Read the copy in TypeScript | On paper: its keys, log and queue would be written twice |
| Keep each first page unasked | On paper: an app that pages by 1,000 would write a megabyte at each change |
| **The app keeps one page for each group,** which WebCrypto seals under a key drawn from the device's file | Built: `kept.ts`, with no change to the WebAssembly |

With 50,000 keys, the same command in Chromium gave the kept page 96 ms from the script's start, and 107 at worst of three. The live page came at about 450. That was on four cores of a busy machine.
It is only a picture: it is as old as its last `keep`, and nothing can be searched or changed until the client has started. `examples/club` shows it so, and its test holds the WebAssembly back to check that.

## The download

The copy took the WebAssembly from 2.40 MB to 2.54 with Brotli, past its test's limit. Leaving out `regexp` saved 77 kB, gjson about 40 and `log/slog` 24, and it is now 2.42 with the other changes of the day.
gjson was the first choice for fields, and the 70 lines in its place are fuzzed against a decoder.

## Checks

| Check | How |
|---|---|
| Two tabs, killed at each step | On a model ring with no request ids, which also replays old sendings: 400 seeds with two spells of two hours offline, of which 24 run in CI. It fails without the refusal's write, without the check of turns, and without the marker's part in what is shown |
| The same in Chromium | `offline.test.ts`, on real peers. One run with `OFFLINE_MINUTES=78`, which is past the hour of a request id, passed with 126 edits, 2 of them applied unheard. It was of the build before TP1. Two real hours were not run |
| A removed member | `TestMembersWorkOfflineAndARemovedOneGetsNothingNew`, and the club's test |

Not tried: a real phone, Safari or Firefox, Node on Windows, a power cut, and an import, a recovery or a split under a waiting queue.
