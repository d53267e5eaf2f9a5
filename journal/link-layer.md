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
