# Entries, and dating a first write

## The problem

First contacts are 11% of the target's writes. Pages on mobile links send 1.7%, so their usual first write is the p99. On 64 hosts a typical first write took 766 ms where a running client's took 383, and a page's first read 732.
A client asked its seeds for addresses, and then holders for the proof: two hops, and for a page two doors in a row. Seeds knew an arc only once they had looked it up, which takes half an hour for 1,024.

A throw-away prototype sent the signed write in the first packet to two *entries*, public peers that know every coordinator.
It reached 623 ms on 1,024 arcs, but 200 ms of its gain came from dating that write by the device's own clock.

## No safe form of that exists

Take two runs. In one a device with a right clock signs at noon. In the other its clock is three hours fast, it signs at nine, and a liar keeps the write until noon.
The bytes are the same, and so is all that the voters know. Any rule that takes the first write takes the second, three hours after its sender was told `outcome_unknown`.
Lasting ids stop it from applying twice, but not from applying late. `models/dating.pml` refutes it as `BLIND`.

So a write must name something that the ring made lately, and a device that has nothing must fetch it before it signs. The write cannot ride in the first packet.

So entries pass on only reads. A device that can date a write has had a certificate from the arc, and so knows whom to send it to.

## How old a stored certificate may be

This file once said that 18 minutes were enough, if the device's clock agreed. **That was wrong.** They keep a write from applying twice, but a clock that is 15 minutes fast agrees with a certificate that is new, and a liar could land that write 15 minutes late.
What bounds lateness is that an attempt ends within 50 s of a certified time: 20 s of drift, and a life of 30. An attempt with the default timeout lives for 5 s, so its certificate may be 45 s old under the same bound. That is the only change to dating.
A write across arcs still needs a block under 10 s old, [to show life](life-before-a-transfer.md).

| How an entry has a certificate | At 1,024 arcs | Verdict |
|---|---|---|
| Every entry keeps every arc's fresh | 35 kB/s and 15 ms/s of signatures each, even when no client comes | Rejected, by arithmetic |
| Another arc's time stands in | nothing | Rejected: a lying coordinator there and a fast clock would widen the minute |
| **It keeps what it last fetched** | one fetch for each visit | Chosen. At 40,000 peers about 60% of first writes should find one at one of their entries, by arithmetic on the apps' sizes. That was not measured |

## What was built

[The design](../docs/design/entries.md) has the rules. `ringlab sim experiments/first-contacts/devices.json --load 0.15 --seed 41`, in the storm, one run each, in ms. Most of its requests are first contacts.

| Each row adds to the last | First writes: p50; p90; p99 | First reads: p50; p99 | Page on mobile, median: read; write; transfer |
|---|---|---|---|
| Before | 615; 772; 1,041 | 491; 1,216 | 777; 756; 848 |
| Two entries, and reads that ride | 531; 752; 1,085 | 350; 901 | 450; 699; 774 |
| 45 s, a second try at holders, and a coordinator that is its own entry | 518; 703; 998 | 340; 767 | 449; 692; 773 |
| Three entries | 514; 692; 874 | 337; 528 | 448; 691; 761 |
| The simulator charges what Chromium pays | 518; 717; 905 | 336; 522 | 453; 694; 840 |
| The same entries for every arc of a transfer | 514; 696; 856 | 336; 521 | 453; 693; 771 |

Two entries were the plan, and left the tail worse than before: in a storm both are dead too often, or lose their first packets. Three cost a third proof and a third copy of the read, and still make four handshakes where there were six.

## Against the goals

The storm's p99 in ms, simulated, one run each. The earlier build's simulator did not charge Chromium's dials. The later builds have other changes of the same days too.

| `ringlab sim` | Seed | All writes | First writes | First reads | Goal for all; first |
|---|---|---|---|---|---|
| `scenarios/tail-arcs.json --load 0.25`, before and after | 13 | 965; 779 | 1,167; 957 | 1,253; 541 | |
| | 14 | 971; 811 | 1,278; 1,054 | 1,278; 596 | |
| | 15 | 964; 790 | 1,198; 1,098 | 1,328; 530 | |
| `experiments/first-contacts/liars.json --load 0.25` | 13 | 794 | 1,003 | 719 | 800 |
| | 14 | 810 | 1,180 | 673 | |
| `scenarios/large/target-arcs.json --load 0.1` | 5307 | 802 | 1,105 | 569 | 650; 900 |
| | 5311 | 842 | 1,180 | 542 | |
| `scenarios/target-storm.json --peers 1280` | 4301 | 743, all answered | 944 | | 700 |

**The goals are missed,** and on 1,024 arcs they still are if each is allowed the round trip that dating costs. Version 0.5 had 1,060 and 1,320 on seed 5307. On seed 15 both builds left 23 writes unanswered, in an arc that lost three of its seven voters.
Liars were run on 256 arcs, not 1,024. On 2,560 real peers an early build took a typical first write from 590 ms to 525, and a page's from 945 to 739, but first writes' p99 was 1,625.

**The cost is proofs.** Three entries each send one, and often fetch a certificate too. With 19 voters that is about 40 kB for each first contact, or 15 of a peer's 134 kB/s in `target-storm`.
Fetching after 8 s, and not 2, has since saved a twentieth of it in `devices.json`. Spare entries could leave the proof out, and cost a round trip whenever the first is dead. That was not built.

## The table

The earlier design had coordinators post, and believed a post only from a voter of a cohort that the entry had proved. That needs every arc's proof first: 4 MB and 2 s of CPU for each public peer. A first visit fetches the proof anyway,
so the table needs only addresses, and a signer's position is the one thing that it can check with no proof. `TestLiarsCannotSpoilTheTable` has a fifth of the peers hide posts and claim the whole ring.

| Which posts count for an arc | Answers that name the coordinator |
|---|---|
| The newest three of the nearest five | some named no holder at all, since a liar's post is always the newest |
| Most of the nearest five, if each liar names itself | 100% |
| The same, if all name one false coordinator | 31% |
| **Most of the nearest three,** against those liars | 88%, and every answer names a holder |

Gossip can be slow. The holder that an entry asks for a certificate says who coordinates, so a stale post costs a read one trip between peers, and a write nothing.
Entries first asked any holder, and a standby's old certificate then cost a write one trip more. Now only voters post and are asked.

| At 1,024 arcs | For each public peer |
|---|---|
| Measured among 4,096 peers, which make about 1,100 posts | 1.4 kB/s in the calm, 2.5 in the storm, and 4.8 just after it |
| By arithmetic among 40,000, which make 3,072 | three times that, in 5 to 13 packets a second, and under 2 ms/s of signatures |
| With no news | one question and its answer in 5 s |
| To fill it | 1 MB from each of three partners |

Posts changed whenever a coordinator did, and each came from all three partners. [That cost too much among 40,000](what-grew-with-the-ring.md). In the simulator first contacts were as fast in the first 40 s of traffic as later, 40 s after the ring began.

## Real doors

`go run ./experiments/firstbytes`: Chromium 156 at a round trip of 135 ms, medians of seven.

| Trial | ms to each door's answer |
|---|---|
| One door, with up to 3 kB in the URL and 16 kB in the answer | 278 to 287 |
| Its first packets are lost | 717 |
| Six doors at once | 279, 291, 311, 352, 434, 564 |

Chromium holds each dial back twice as long as the last, and the simulator did not know that. It now charges it, and 440 ms for the loss where it charged TCP's second. It still gives a door TCP's first window, which is less than a real one's.
So a page should open few doors, and a handshake now has room for 32 kB, so that a transfer's arcs share three.

`experiments/browser/run.sh 2 0 --cohort 4 --standbys 0 --arc-peers 2` is 80 ms from a ring whose peers are no distance apart. It ran once for each build, on a busy machine. Firefox was not tried.

| ms, before and after | Go | Chromium, WebTransport | Chromium, WebSocket | Node |
|---|---|---|---|---|
| First read, less the module's start; two samples | 254; 89 | 483; 274 | 555; 260 | 558; 288 |
| First write; median of ten | | 349; 287 | 308; 278 | 360; 284 |

## What stands in the way

- **A page's first write takes three of its own round trips,** one between peers and the voters' two: 680 ms on a mobile link, and 765 if its entry must fetch. Only an unsafe date would shorten that.
- **A quiet arc has no recent block,** so a transfer there waits for a probe. That is most of the tail at 1,024 arcs, where the simulated load is a hundredth of the target's for each arc. An entry could start the probe one trip sooner.
- **A large app's new devices all begin at its file's 16 peers,** or the lab's 8. Each serves about 30 a second in full, and gives the rest directions. The target's largest app has 1,600 a second. Files have since been given [more peers, chosen by the arc](entries-in-files.md).
- **A device that has run before still takes four round trips to write.** A stored time would need a clock that counts from boot, and would serve for only 18 minutes. Sessions are not resumed, and stored proofs are checked again in each run.
- **A first contact costs its client 8.6 ms of CPU,** from 14.4, with the lab's own work (`ringlab run experiments/first-contacts/cpu.json --load 0.3 --seed 71`, one run each). Faster key agreement is part of that gain. Signatures are 23% of what is left, and handshakes 20%.
- **A running client learns of a dead coordinator only by its silence.** A copy to the next voter was not built, since it would double an idle client's handshakes.

## Writes that land late

[PC9](bugs/PC9-a-write-lands-minutes-late.md) is the same fault from the other side: the deadline is sound, but a liar holds the blocks' time back. `models/dating.pml` has a rule with no dates in it.
An attempt names a certified height, and a voter refuses it a minute after it has signed for a later one, by its monotonic clock.

| Result | |
|---|---|
| With one liar of four, any missed blocks and any restarts, no attempt applies after the arc has served for that long | holds, in 3.7 million states |
| An attempt that names the newest height is taken, however long the arc was idle | holds |
| The height comes from the entry unproved; a restarted voter counts from its restart; a voter counts from the named block itself | each refuted |

The model has no handoff, no second arc, and no blocks in flight. A lapse of some minutes would let an entry's stored height serve, but no client can count a height on.
Every client that had left an arc alone for that long would pay a round trip, and among 1,024 arcs that is most small apps' writes. Voters that have restarted would also refuse blocks that an honest coordinator makes, which is how earlier fixes stopped arcs.

`models/steady.pml` has another rule. Each block carries a second time, which must keep up with each voter's monotonic clock and answers to no wall clock. Deadlines go by that, and a sender counts it on as it does today's.

| Result | |
|---|---|
| With one liar of four and a certificate of any age, an attempt lands within its life and the slack, or as much later as one restarted voter has lost | holds, in 1.3 million states |
| The slack is counted from each block; the entry says how old its block is; a restart costs nothing | each refuted |

It would end the 45 s too, since no device's clock takes part. The model says nothing of liveness: a coordinator that has just restarted needs the voters' counts, and a liar that runs the time too fast makes every attempt late.
Nobody else has tried to break either model. **Neither is built, and PC9 stays open.**

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

Any public peer is an entry. From 16 arcs on, an app's file names up to 1,024 round the ring, and each device's file draws 128 of them.
A client takes some near its key but outside its arc, in turn with peers that it has met. So a large app's devices spread, and each entry has its few arcs at hand.

A signed read rides with the question. A write cannot, since it must be dated by a time that its arc has certified.
An entry gives its last certificate at once if that is recent: 45 s for a write with the default timeout, and 10 s for one across arcs.
A page's write goes by its entry's relay while the coordinator's door opens.

| Round trips, with the voters' own | Read | Write |
|---|---|---|
| A phone with only its file | 3 | 4, or 5 if the entry must fetch |

### The table

The three public voters nearest an arc's centre each *post* who coordinates it, signed, and again every hour. A change waits a quarter of a second for each arc in the ring, or a sixteenth of that after a coordinator's death.
Every 5 s, or twice a second in its first half minute, an entry asks one of three partners which posts are new, and fetches those that it lacks.

For each arc's width of the ring it keeps the five posts whose signers' cards lie nearest the centre.
It takes the coordinator that most of the nearest three name, and the holder that it asks corrects that.

### What a liar can do

| Liar | At worst |
|---|---|
| An entry | Wastes one path, or answers first with an old time or false addresses, which costs a probe or a retry. It sees a sealed read and its answer, and can repeat it for a minute |
| A poster | Takes one place, where it lies. Two among an arc's nearest three cost each first read there a round trip |
| A partner | Hides posts, which the other two supply. One is replaced every five minutes |

### Bounds

| What | Bound | Past it |
|---|---|---|
| An entry's uplink | a quarter for one app, and half for all | it only names the holders |
| An unproved address | as many bytes as came from it | the answer waits a round trip |
| A read through an entry | 1 kB, an answer of 8 kB, and a clock within a minute | the client asks the coordinator |
| A coordinator's proofs | 32 a second | it names other holders |
| An entry's wait for holders | 450 to 900 ms | the client searches the ring |
