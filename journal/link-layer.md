# One link layer, on UDP

**Problem.** At 80 ms and 1% loss, one CUBIC connection carries about 1.7 Mbit/s, whatever the uplink. On separate hosts one account collapsed at 100
transfers a second, and a 1 GB arc took minutes to copy. Copies had their own connections, but shared the uplink's queue with votes.

## The choice

`experiments/links` at 0d40050 measured the candidates on real kernels, and has the full tables. Only its lessons are kept.

| Candidate | % of a 30 Mbit/s uplink | 12th answer to a 4 kB block beside a copy on 10 Mbit/s, p50/p99 | Our share : a CUBIC upload's |
|---|---|---|---|
| CUBIC | 5 | 131/183, since the copy hardly runs | 59 : 37 |
| Eight CUBIC connections | 41 | 643/998 | 85 : 11 |
| BBR | 93 | 335/1,517 | 90 : 4 |
| QUIC | 8 | 130/233 | 61 : 35 |
| QUIC with BBR | 92 | 2,481/5,992 | 82 : 11 |
| KCP | 59 | 522/826 | 67 : 3 |
| SCTP | 5 | 133/234 | 43 : 53 |
| Paced UDP | 94 | 149/165 | 43 : 52 |

## Where the product differs from the prototype

| Question | Prototype | Product, and why |
|---|---|---|
| Parity | Reed-Solomon, leaving with the data | XOR for each four, 20 ms later. One parity packet needs no library, and outages defeated parity that left with its data |
| Cipher | AES-GCM | ChaCha20-Poly1305, which has no limit that a session could reach, and needs no instructions that a small board lacks |
| Replay of early data | any message | only requests leave before the answer |
| Loss that counts as the line's | 3%, so it carried 33% at 5% loss | 9%, and it carries 89% |
| An uplink that falls from 30 to 13 Mbit/s | a full 300 ms queue for good | three dips show that the queue is ours; 23 ms |
| Drifting clocks | not handled | the round trip bounds the one-way delay |
| Order | none | none. The protocols already bore reordering, and the simulated suite needed no change for it |

The simulator passes messages by reference beside as many zeros as they would take, so it pays for packets and not for decoding. A run has about twice as many events.

**On separate hosts.** `warm-account.json` on 200 real peers and 5 hosts, with 1,500-byte packets, CUBIC, 80 ms and 1% loss, one run. At 50, 100 and 200 transfers a second on one account,
ec1a25e had answered 100, 19 and 4% (on 10 hosts). With the link layer and no other work on speed, all were answered, with a p99 of 845, 1,010 and 1,115 ms. A peer took 39 to 49 ms of CPU a second.

## What failed

- **Timing only packets in flight.** When a queue jumped by 300 ms, every probe timed out before its answer came, so the pacer learned nothing and the witness looked dead. Late answers now count.
- **Judging a dip by the rate that drained.** An upload that paused during two dips in a row cut our share from 48% to 27%. It takes three, with the queue back at the same level before each.
- **Taking the highest drain rate for the capacity.** Loss is heard of a round trip late, so the first overshoot gave 62 Mbit/s for a line of 30, and the floor then held a 50 ms queue. A capacity must last 400 ms.
- **A copy that began beside an upload** took the standing queue for the path's own delay, and left the upload 2%. The witnesses' word now lowers its base. It now errs the other way: see the figures in `docs/design/links.md`.
  A burst's spread at the receiver would give the line's rate whoever else is sending, but jitter of 5 ms hides it above about 30 Mbit/s. Not tried.
- **Renewing a dead session on TCP.** After a cut healed, every pair dialled, and a ring short of CPU took 20 s to serve again. Only a connection that has opened now diverts anything for more than a second.
- **Timing a packet when the process read it.** With the ring's CPUs full after a cut, lateness passed for a queue, every pacer fell to its floor, and a tenth of requests
  failed for as long as the run lasted. With the kernel's time of arrival, that ended 12 s after the healing. Dropping messages that have waited 2 s on a silent session, and dialling less, had gained little.
- **UDP on loopback.** At 6,000 requests a second, 16 peers on a shared machine waited about three times as long as over TCP, in one run. Each packet is a system call there, where TCP takes a whole block in one.
  Peers under 2 ms away use TCP. Segmentation offload would narrow the gap on Linux, and is not tried.

**What was given up.** A killed peer's connections closed, which told its voters at once. Now they find out when they next send, after two timeouts and a refused dial. Volunteers' peers mostly
vanish without closing anything, and a peer that stops in order says so.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

### Which way a message goes

| The other end | Way |
|---|---|
| Usually | UDP. A first request leaves with the handshake; other messages wait one round trip for it |
| Has never answered over UDP, after about 300 ms | TCP. UDP is tried again every 7 s. A new client dials after 20 ms, and stops if any peer answers. Its lookups go with the handshake, as a page's do. A write also takes a relay until the coordinator's connection opens |
| Has stopped answering | a peer dials one TCP connection, whose refusal shows a crash. A client dials only if nobody has answered for 2 s. After 2 s messages take it, if it opened. Otherwise they are dropped |
| Gets small packets and loses large ones, four times running | TCP, to the newest address, for messages of over 448 bytes. A full packet is tried every 7 s. The other end is told, so that a phone connects; a client then takes TCP for 10 minutes, and the reply that showed it is lost |
| Is under 2 ms away, as on one machine or network | TCP, which costs less there. While all that a peer sends to are that near, it probes no uplink and uses no carriers |
| Is known only by its address | TCP |
| Is a web page | the WebTransport or WebSocket stream that it opened to this peer's port, sealed by Noise XX. It has a client's budget, and reaches others only by a relay |
| Only dials out | the session that it opened, which it keeps open with one packet every 24 s; otherwise a relay |

One connection a second is dialled for silence, or 16 at once. One that can only show a crash counts as four, and a silence that ends by itself counts too, so a slow ring dials less. The limit lifts once a new connection opens while no packet is answered.
A silent session is kept for 2 minutes, so a cut heals with no handshake. A peer whose loop is behind begins no connection's handshake, and closes those connections that UDP has made needless.
A client also takes TCP for a request's fourth try unless a voter has refused it, and a device
always does if its card has too many groups to fit in a packet.

`ringcohort status` gives a peer's traffic since it started (`sent_bytes`, `received_bytes`). Messages may be lost, repeated or reordered. A packet is at most 1,232 bytes.

### Order and pace

| Priority | Messages |
|---|---|
| 1 | those of one packet, and a client's requests and replies of up to four |
| 2 | blocks, and the rest. Each goes whole to one voter and then to the next. They get at least one packet in 4 |
| 3 | copies, pieces of large writes, and replies of over 64 KiB. They get at least one in 16. Copies that no seat waits for may get only an eighth of those, and trickle |

Within a priority, cards take turns. Requests and replies of up to 16 packets, and proposals of over eight that take under 20 ms to send, carry parity: one packet for every four, sent 20 ms later so that
one outage does not take both. A link that is behind sends none.

One pacer holds the uplink's queue at about 20 ms, by the delay that acknowledgements report. It believes only what two cards report. The rest of the delay
slows a second pacer, for that path alone, which also spaces any backlog on a path that loses over 9%, and a client's messages once they have queued for 140 ms. A card that reports 18 ms or 9% more than the median of its cohorts, or else of all peers, is left out of the first for 5 s. Loss under 9% slows nothing. Beside another program's upload a peer keeps about half of the best rate that it has seen.

A peer that misses over 9% of many clients' large requests says that it is *crowded*. For 10 s, clients with such loss then keep to a window, so that together they do not overflow its downlink. They then also yield to other uploads on their own lines.

### What waits, and for how long

| Queue | Rule |
|---|---|
| Reads and writes on their way to a peer, and anything on its way to a client | Dropped if it has not begun to leave in 3 s. Whoever still wants it has asked again |
| A client's request of over 64 KiB | On UDP, taken back as soon as its call ends, even if it has begun |
| An answer or a receipt of over 64 KiB | Taken back within 4 s after its call ends, even if it has begun. On TCP that closes the connection |
| Requests that have reached a peer: all that apps send, and other peers' lookups, reads and writes | They wait behind the cohort's own messages, and get 4 ms of each turn of the loop, shared equally by time among cards. After 100 ms a card's newest go first, but for transactions' later steps, and after 1.5 s any but its newest is dropped unchecked |
| Writes that a voter relays | Likewise, with a share of their own, but oldest first and for 3 s |
| A peer's other messages | They wait only once it has used its allowance of the loop, and then as those writes do |

### Budget

A process takes its limit on open files, and the least of its installed memory, its control group's limit, `ulimit -d`, `ulimit -v` and twice `GOMEMLIMIT`.
Go itself reserves up to 1.3 GB of `ulimit -v`, and only the rest counts. Installed memory and control groups are read only on Linux. Several peers or clients in one process each take the whole budget.

| What | Bound | 1 GB and 1,024 files | 4 GiB and 16,384 files |
|---|---|---|---|
| Queued or half-received bytes, for each of UDP and TCP. A block for many voters counts once | a 16th of the memory, from 24 to 256 MiB | 60 MiB | 256 MiB |
| Requests that wait for the loop | half of that, and one largest message | 42 MiB | 140 MiB |
| Writes and reads that the peer has taken in, over all its arcs | as much as queued bytes, and half as much in reserves | 90 MiB | 384 MiB |
| Parcels | fixed | 32 MiB | 32 MiB |
| Sessions | one for each 4 KiB of it, up to 16,384 | 15,258 | 16,384 |
| Sockets | the files less 640 for a peer's store, or half of them for a client; and one for each 32 KiB | 384 | 8,192 |
| Connections in use. The other sockets are for those that are opening or closing | half of the sockets, up to 4,096, or 1,024 for a client | 192 | 4,096 |
| Dials at once. Others wait their turn, and addresses that timed out last time get only half | an eighth of the sockets | 48 | 1,024 |
| The heap of `ringcohort peer`, as a goal for the collector | `GOMEMLIMIT`, or half of the memory past 200 MiB, and a quarter at least | 395 MB | 1.9 GiB |

Everything is charged to a card, and a device's to its app's. When something runs out, the card that has most loses a session or a connection.
Apps lose connections before peers do, and bytes too while they together hold over half. A client passes its bound on connections, up to three quarters of its sockets, rather than close one that it used in the last 5 s.

Under limits of 1 GB and 1,024 files, a peer stays within 700 MB resident. `ringstress/run.sh ceiling` [checks that](figures-of-earlier-releases.md#a-peers-memory-and-files) with 8 arcs.
Blocks that are not yet committed are bounded for each arc, and not by this budget. Among honest coordinators, 64 arcs fit too.

### Safety

| Threat | Answer |
|---|---|
| Reading or changing packets | Noise IK between the two cards' keys, with ChaCha20-Poly1305. Keys change after an hour, when the session is next idle |
| A false, borrowed, expired or revoked card | The handshake carries both cards, which get the same checks as over TLS. Whoever is revoked is then told so over TCP |
| A forged source address | An address gets no more bytes than came from it until it echoes a random number. A hinted address gets probes, and then four packets to echo it. A lookup with no read is padded to eight packets, for its proof |
| A forged word that a session is unknown | It is believed at once only if the peer has signed it since a restart. Otherwise the session must fall silent too |
| A dial-back aimed at someone else | It is asked for on a new TLS connection, and goes only to the host that this came from. A peer's card gets one every 5 s, or four at once |
| Replay | A packet is taken once, and only the newest moves a session. Only lookups, reads and writes, which are safe to repeat, leave with a handshake |
| Junk | Handshakes get 1,000 key agreements a second, past which newcomers use TCP |
| Hoarding | See Budget. A message takes memory only as its packets come. A card of over 22 KiB is refused |

Requests that leave with a handshake have no forward secrecy. Whoever records them and later steals the peer's key sees what a holder sees:
blinded names, sealed values, and counters in the clear.

### Limits

- A reply that is large only because it has many small answers is sent whole once it has begun.
- The pacer begins at 1 MB/s, which a peer corrects after a second of loss. On a line of 80 kbit/s it can still take a minute to come down, and most packets are lost meanwhile. When such a line is fast again, the pacer takes about 25 s to follow.
- A crash is noticed when something is next sent to the peer, about three round trips later.
- A copy that begins beside a running TCP upload gets little, unless the peer has met its uplink empty before.
