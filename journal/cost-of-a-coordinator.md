# A coordinator's cost

Among [40,000 real peers](target-at-full-size.md), a coordinator with 48 requests a second took 83 ms of CPU and 749 packets a second, and a voter 33 and 102. The hot account's needed 165 ms/s, of the 180 that a packed host gave any peer.
Half the load would need a third less. **We took about a tenth off a coordinator, and next to nothing off a voter.** Larger gains were in what only many arcs or many devices cause.

## The profile

Real peers at 9d1a9e54, with the target's ordinary mix, on four cores of a Xeon VM that other work shared. It is one run at each rate, by `compare.py` and `fold.py` in [experiments/cost](../experiments/cost/README.md).
The first two rates have 80 peers in two arcs. The third has 32 in one, whose role moved once, so its first column is a little low. The packed hosts took about twice these times.

| ms/s, at requests a second | Coordinator: 50 | 200 | 600 | Floor at 50 | Voter: 50 | 200 | 600 | Floor at 50 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Checking ballots for reads | 6.9 | 7.3 | 6.9 | 0 | | | 0.4 | |
| Checking ballots for blocks, or certificates | 5.5 | 7.0 | 14.6 | at it | 3.8 | 6.5 | 12.3 | at it |
| Checking clients' signatures | 1.1 | 4.6 | 6.9 | 0.5 | 0.5 | 1.9 | 4.1 | 0.5 |
| Signing | 1.0 | 1.1 | 2.1 | 0.6 | 0.8 | 1.2 | 2.0 | 0.6 |
| Packets: calls, sending and receiving | 18.3 | 32.7 | 40.1 | 6.6 | 2.2 | 4.1 | 7.3 | 0.8 |
| Sleeping and waking | 5.9 | 9.9 | 11.3 | 1.5 | 2.1 | 3.3 | 5.0 | 0.6 |
| Syncs and the store | 3.1 | 5.0 | 10.2 | 1.5 | 2.7 | 5.5 | 8.7 | 1.5 |
| Encoding, hashing, running blocks and reads | 6.5 | 15.5 | 26.5 | | 1.9 | 5.2 | 11.7 | |
| The lab | 3.7 | 7.7 | 9.2 | 0 | 0.8 | 1.4 | 2.2 | 0 |
| Agreement, connections, collecting and the rest | 10.6 | 23.4 | 29.3 | | 2.2 | 4.2 | 7.8 | |
| **All** | **62** | **114** | **157** | | **17** | **33** | **62** | |
| Packets sent a second | 1,010 | 2,106 | 2,642 | | 49 | 88 | 111 | |

Floors are counts at [the journal's prices](cost-of-a-peer.md#what-stands-in-the-way), with one wake-up for each request, round and sync. The packets' is the system calls alone, and certificates are checked in the library's batches already.
The simulator gives a coordinator's messages:

| Messages a second; kB/s | 50 | 200 | 600 |
|---|---|---|---|
| Proposals | 302; 424 | 382; 1,208 | 464; 2,804 |
| Rounds of reads alone | 116; 24 | 13; 8 | 0 |
| Late certificates, and standbys' blocks | 49; 53 | 20; 42 | 6; 6 |
| Answers and receipts | 62; 118 | 197; 408 | 482; 1,130 |
| Packets, with parity and acknowledgements | 1,075 | 2,226 | 4,962 |

At 50 a second an arc makes 24 rounds, so two requests share 18 messages out, 18 back and half as many acknowledgements. That is the 15 packets for each request. No certificate is sent to a voter twice, and reads already ride on every proposal.

## What was built

| Change | Its own gain | Price |
|---|---|---|
| **A gatherer checks one round of reads in eight,** until any signature in its epoch is false. Clients check every one. Ballots name their digest, so a voter whose answers differ is no forger | That row falls from 6.9 ms/s to about 1 at every rate | Liars can spoil about seven proofs in an epoch, whose clients ask again |
| **A coordinator tells another of a certified yes only if that has asked.** It asks when it puts a vote off | An ordinary or a hot transfer causes no message between coordinators, where it caused two, or one. Among 1,024 arcs nearly each needed a handshake, 37 a second of them at the hot account's. Its CPU was not measured | A busy key's transfer causes one more. Coordinators no longer get to know each other in passing |
| **A busy arc's coordinator shows life by its own word,** in 50 bytes. Each device's transfer had drawn a certificate, and its parity | Half of a cable uplink at 800 transfers a second. With no fibre, 75% in time became 100% on seed 1 | A lying coordinator of an arc that is out can draw words, and so freeze its partners' keys. It already could, by putting a vote off |
| [A client at work asks for no sign of life](life-before-a-transfer.md#a-client-at-work) | A round trip and two certificates for most transfers in a large ring | There |
| [Headway](headway.md) | The knees | There |

With the first, second and fourth, 256 simulated arcs went from 46.5 and 46.9 packets a peer to 45.6 and 45.9, and from 29 and 30 checks to 26 and 27.
On real peers at 600 a second, in turn and with the same day's other changes, a coordinator went from 157 ms/s to 142, and a voter from 62 to 59. At 50 a second the machine's other work moved the role, and only the one row could be told from the noise.

## What stands in the way

A voter's largest row is 13 signatures for each block with entries, at the library's floor. All else is spread over rounds, and fewer of those cost waits: [the beat](one-beat.md#the-options) has the prices.

| Option | Gain | Why not |
|---|---|---|
| [A ballot's acknowledgement waits for the next round](cost-of-a-peer.md#acknowledgements), tried again | 7 and 10% of the packets, and 2 and 4% of a peer's CPU, on two seeds side by side | A crash is seen 70 ms later. It is the first to take if hosts' tunnels are the limit |
| A voter skips its own signature in a certificate | 1%, by arithmetic | It puts a cache into `safety` |
| A late certificate rides on a round of reads | 7% of a quiet coordinator's packets, by arithmetic | It would come later, and old disks lean on it |
| Half-aggregated certificates | Most proposals of a quiet arc would fit one packet | No maintained library has them, and every proof changes |

## A hot transfer

In a large ring it took seven round trips, and now takes six. [Fewer](taking-back.md#a-shorter-hot-transfer) need an intent on the hot key, which is what froze it in cuts. Two more ideas fail on paper:

- The hot arc's coordinator holds the word, and uses it on the other's shortcut. A liar there could then apply half of a transfer.
- The other arc's voters each hold a share of the word, and release it with their ballots. That saves half a trip, for 19 sealed shares a transfer, and the signer could no longer take it back.

## Wrong guesses

- That certificates were resent, or signatures checked one by one. Neither showed.
- That shortcuts filled a hot coordinator's line, as [an earlier table](carriers.md#what-it-comes-to) says. By now it was signs of life, which nobody had counted.
