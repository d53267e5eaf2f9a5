# Climbing towards 40,000 real peers

Each step ran on 8-core hosts with a real 80 ms round trip and 1% loss. [Another entry](figures-of-earlier-releases.md#from-640-to-40000-real-peers) has the figures that stand, which are mostly from the third climb.

| Step | What broke | What we did |
|---|---|---|
| 480 peers on 4 hosts, loading 1 MB each | five times the data was sent, and the disks filled | see `large-blocks.md` |
| The same with `storm.json`'s small data | write p99 3.0 s, calm or not. Hosts were 75 to 85% busy, with load averages of 30 to 60. Phones outgrew a fair share of so little data, so 4% of later writes got `full` and some arcs changed voters four times | 70 peers for each host instead of 120; reads wait up to 30 ms to share a round; phones shed arcs sooner |
| 480 on 7 hosts | an 8 GB disk filled again: each store's ballast took 88 MB, more than its data | used the larger disk |
| 480 on 7 hosts, again | one refusal came 0.9 s late during loading | |
| 2,000 on 28 hosts, with every host's processes killed at once near the end | nothing was lost, and 99.2% of that window's writes were answered. Loading ran on into the calm window (write p99 3.8 s, against 990 ms in the storm), and 1,028 refusals were late | a call now keeps its deadline without the client's loop; the warm-up went from 70 s to 2 minutes |
| 2,000 again | 281 late refusals and 9 arcs that disagreed on their coordinator; the examples are from the read-back | nothing yet |

The second 2,000-peer run does not show that the late refusals are mended: its warm-up was gentler, and refusals were still late
elsewhere. We do not know whether the client or the lab is at fault. The lab stamps a request's end under a lock that also covers a
sync of its diary, which would make it look late on a busy disk.

We did not go on to 10,000, because the step below had not passed and the cost of a peer says that 40,000 cannot fit on 2,048 cores.

## Wrong guesses

- We expected about 20 ms of CPU a second for each peer, from the unit costs of signatures and messages. A profile of 120 peers on one
  host accounted for 27, and the kernel charged 36 to 45. Checking signatures was 26% of the profile, system calls 18%, and the Go
  scheduler waking for single messages about 12%. Fewer peers on a host cost *more* each, which suggests that wake-ups dominate.
- We expected the storm to be the hard part. Standbys made it nearly invisible: write p99 rose by 2 to 4%. Loading data was the hard part.
- A merge of 25 of the 28 hosts' files reported lost writes and broken linearizability. It was the missing histories: the merge does say
  that hosts are missing, but among the other failures, where it is easy to overlook.

## What might halve the cost

Untried: sending a read round to 15 voters instead of 18; one message for a voter's ballot and read ballot; datagrams between peers.

## The second climb

With the cost of a peer cut (`cpu-per-peer.md`), we went to 20 peers on each core, which is what 40,000 need. Runs A and B had 2,500 peers, and C, D and E 10,000. Their storms' write p99 was 829, 751, 1,138, 990 and 971 ms.
A and C had `arc_peers` 32 and the others 64; E had 125 hosts of 4 cores. In the cut they answered 98, 98, 83, 73 and 70% of the servable requests.

| Step | What broke | What we did |
|---|---|---|
| The late refusals above | the lab: one process had all of a host's clients, and starved among its peers. The lock was innocent | peers run at a lower priority |
| 2,500 on 16 hosts | a retry storm in the cut | `retry-storm.md`. Runs A and B then held every promise |
| 8 founders growing to 2,000 | half the ring stayed with its founders | `outgrown-arcs.md` |
| 10,000 (C) | under 5% answered just after the healing, and it never recovered. One host dialled 144,000 connections. A client crashed on a get that began late | clients ration new links while their datagrams work; wider arcs |
| 10,000 (D) | 52,000 connections, and it recovered in about 45 s. 6 late refusals, and only 73% of servable requests answered in the cut | three short runs of the cut alone |
| Those runs | 31% answered as it was, 8% with a hundred times the retry budget, and 97% at 0.3 of the load. On the host that we profiled, the tunnel's one thread filled its core | twice as many hosts, of half the size |
| 10,000 (E) | no better in the cut, and it never recovered | stopped |

The first run of `mixed` had a peer that could not open its store after the power loss. It had been given an old disk, and the lab had not synced
its copy of that. With the copy synced, the same seed held.

We did not go to 40,000. The step below had not passed, and one try costs about 400 core-hours. The whole climb has cost 486.

Wrong guesses: that the retry budget was starving servable arcs, when it was all that held them up; and that the tunnel was the limit, when it was
at most one of them. D and E differ in hosts, in the number of clients and by a few commits, and each ran once, so we cannot say why one recovered.

What we would look at next:

- Throughput holds for the first 5 s of the cut, and falls when the first requests time out. That is when each client begins to probe its
  dead arcs, and to probe every arc before a transfer. Neither is charged to the retry budget, and both earn it more.
- In the collapse the overlay sends 57 pings a second for each peer, against 1 when calm, and 20 messages of news and inquiries. It sends 33 pings even at 0.3 of the load.
- Relayed entries and redirects are over half of the bytes. Each voter that holds a late entry shares it with all the others.
- The lab's cut delivers packets and has the receiver hold them, which costs the hosts more than a real cut would.
- The simulator cannot show any of this until it charges for CPU. 312 real peers on 16 cores show the slow healing, for half a core-hour a run.

## The third climb

464 core-hours were left, and the top step would take 400. So the cut was mended in the simulator ([cut-overload.md](cut-overload.md)), and each step ran once.

| Step | Core-hours | What broke | What we did |
|---|---|---|---|
| 1,280 peers, the cut alone | 4 | calm write p99 of 1,759 ms, from one starved host | [relief.md](relief.md) |
| 10,000, the cut alone | 34 | we gave a start time that the hosts missed by 12 s, because writing it into a file made the binary go out again. The preload then met the peers' first dials. The product's promises held. Relief moved too many roles | a higher threshold |
| 200 on one machine | | a false `linearizable` alarm | [real-lab.md](real-lab.md) |
| 640, the timeline | 4 | nothing | |
| 40,000, the timeline | 393 | the read-back ran out of time on the hottest list; one arc settled in 60.02 s after the storm; the hottest account lost up to half of its reads until 37 s after the healing | larger pages; the rest is open |

We took the 10,000 step as passed on the cut alone, since its calm and storm had passed before and the whole timeline would have left too little for the top step. There was no second try.
Starting 250 hosts and copying the binary took 3.6 minutes, nearly a third of that step's cost.

The late arc had just begun a new epoch, which one of its voters had not yet reported. We did not trace why its handoff came 15 s after the others'. A pass of the role just before a handoff
did that in the simulator, and has been mended since. For the hottest account we have only a guess: while the ring is slow, resent votes pass for the second asking and lock it, and locks that last
longer than the 1.2 s for which reads hold new ones back never all end together.

Wrong guesses: that 40,000 would be slower than 10,000, when its calm p99 was lower than that of two of those three runs; and that the hottest key's coordinator would run out of its one core.
The hosts were also quieter than before, with 2% of them losing over a tenth of their time, against 15% at the step below. Another day's run could well be over 1 s.
