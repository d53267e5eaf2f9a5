# Where a large app's devices begin

## The problem

A file named 16 peers, or 8 in the lab, and every new device asked three of them. This is `target` at 40,000 peers, by arithmetic:

| | |
|---|--:|
| Requests a second; first contacts among them | 145,000; 16,500 |
| The largest app's share; its lookups a second | 11%; 1,850 |
| Handshakes a second at each of its 8 peers | 690 |
| Visits a second that one of them serves in full | about 30 |
| Apps past that bound; their share of all first contacts | 23; two fifths |
| Visits a second for each of 11,000 public peers, if they were spread | 4.5 |

Spreading them at random is not enough. An entry would be asked about each of 1,024 arcs every four minutes. Nearly every visit would then cost it a lineage, a certificate and two new sessions, and the client a round trip.

| Option | Verdict |
|---|---|
| Busy peers send devices on | They did, with directions. It costs a round trip or a door, and they still shake every hand |
| A file names three voters of each arc | 200 kB, where a device's file must stay under 50. Retired voters would be all that a device ever met |
| Every file names the same few peers near each arc | Three times the cache hits, but 1 Mbit/s from each of those homes. Not built |
| **Each app draws 1,024 peers, each device 128 of those, and a client takes some near its key** | Chosen. It adds 9 kB to a device's file, and an entry meets about 32 arcs |

The nearest are not enough either: a hot key has 200 first contacts a second. So a client draws from a 32nd of the ring, or 8 arcs if that is more, and leaves out the key's own arc.

**The product and the lab.** The steward draws from the public voters of up to 256 arcs, and `App.Device` and invitations thin that list. The lab's runners give apps and devices lists that are drawn by the same functions, from the founding cohorts.
So the lab's files are as fresh as one made that day, and nothing here measures a stale one. Its devices still forget everything when they close. Real runs now give devices the charter's outline, as simulated ones did.

An app that was admitted while the ring was small has no entries until it is admitted again. Nothing refreshes them otherwise.

## Results

`ringlab sim experiments/first-contacts/large-apps.json --load 0.8 --seed 61`, in the storm, one run each. The simulator charges no CPU, so it shows only the round trips that crowding cost.
Its entries are asked about each arc some seven times as often as the target's would be, so it flatters their caches.

| Each row adds to the last | First writes: p50; p99, ms | Reads' p99 | A peer's packets; kB a second |
|---|---|---|---|
| Before | 534; 1,020 | 697 | 82; 52 |
| Entries in files | 524; 902 | 616 | 87; 57 |
| A read goes to two of them, unpadded, and an entry keeps to one holder | 524; 905 | 641 | 82; 51 |

A lookup was padded to eight packets, so that its proof need not wait for the address to be proved. A read's answer takes two round trips more than that proof, so it needs no padding. A write that joins such a lookup waits one more.
Two entries cost more than three in a stale file. With 30% of its peers gone, 9% of first reads would wait 600 ms for a third, against 3%, by arithmetic.

Where no app crowds its peers, the waits are as they were. These are the storm's p99s at `--load 0.25`, one run each, and the later build has other changes of the same day.

| | Seed | All writes | First writes | Reads |
|---|---|---|---|---|
| `scenarios/tail-arcs.json`, before and after | 16 | 777; 772 | 899; 900 | 467; 468 |
| `experiments/first-contacts/liars.json`, after | 17 | 798 | 985 | 469 |

## Transfers

Transfers are nearly nine in ten of the slowest 1% of writes there. A page's takes 90 ms longer than its put, since its entries lie near only one of the arcs.
Seed 62, in ms. The last column weighs first contacts at the target's 11% of all writes. Unrelated changes moved it between 761 and 786.

| | Median transfer: phone on Wi-Fi; page on mobile | All writes' p99 |
|---|---|---|
| **Both arcs share three entries** | 490; 785 | 761 |
| [Each has two of its own, and one of the other's](../experiments/first-contacts/shared-near-entries.patch) | 441; 784 | 770 |
| [Each has only two of its own](../experiments/first-contacts/pairs-of-entries.patch) | 447; 755 | 777 |

A door answers all its questions at once, so the first patch gains pages nothing. The second loses in the tail what it gains at the median, and Chromium holds a fourth door back for 73 ms. Neither was taken then, but [a form of the second was later](slowest-writes.md#what-was-built). They apply to the commit before glances were deleted.

## What could be deleted

| | |
|---|---|
| A page's write through its entry's relay | Kept. Without it a put takes 680 ms on Wi-Fi and 884 on mobile, against 537 and 698 |
| The same through other voters, after a pause | Deleted. No test or run needed it |
| Directions | Kept, by argument. They are what a busy entry gives, and files with no entries will meet those |

## Dating, again

We looked once more for a write that could leave before the time comes back. [The two runs](entries.md#no-safe-form-of-that-exists) rule out one message, so it would need a second that releases it, such as a hash lock's secret.
If finishers may commit without the secret, a liar can still land the write late. If they may not, the client cannot report success until the secret is stored, which takes three round trips and saves one. Nothing was modelled or built.

So a page on a mobile link needs about 650 ms, by arithmetic, and takes 698. Such pages send 1.7% of the target's writes, and a third of theirs are transfers.

## A client among 1,024 arcs

| | |
|---|---|
| Open files that the lab asks for, at 40,000 peers on 256 hosts | 17,222 with `--client-rate 300`, and 19,770 at the default. At 10,240 on 64 hosts, 18,082 and 21,562 |
| Links | A client with UDP has one socket and up to 16,384 sessions. One without keeps 1,024 connections, and those with answers due beyond that |
| Lineages | About 0.7 ms each, once. The lab's running clients need about 2,400 on each host, by arithmetic |
| Opening and closing a client | 1.8 ms with the whole charter, and 0.9 with its outline, before its TLS certificate was put off |
| A device's file; an app's | 13 kB; 290 kB |

None of those needed a change. No real ring of that size has run them yet.
