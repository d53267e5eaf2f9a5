# What grew with the ring

**It was the entries' table.** Every change of coordinator reached each of 11,000 public peers nine times. That was about a quarter of all that [40,000 real peers](target-at-full-size.md) sent in the calm, and more after the cut.
Its cost now has a bound that depends on neither the ring's size nor its changes.

## How we knew

The hosts' results had no counts by kind of message, but they had each peer's totals. A public standby does little but serve as an entry, and a peer behind NAT is no entry.

| kB/s sent, without copies; ms/s of CPU | 10,240 peers (run 3): calm | 40,000 (run 6): calm | Run 3: the 50 s after the healing | Run 6: the same |
|---|---|---|---|---|
| Public standby | 7; 12 | **59; 22** | 29; 22 | **99; 38** |
| Public voter | 54; 34 | **123; 47** | 97; 49 | **203; 62** |
| Voter behind NAT | 7; 23 | 10; 24 | 12; 29 | 17; 26 |
| Coordinator | 523; 85 | 529; 90 | 410; 76 | 430; 82 |
| No arc | 0.5; 1.8 | 0.7; 1.9 | 0.8; 2.0 | 1.1; 2.4 |

Arithmetic gave the same. A change makes three posts of 440 bytes, and each came from all three partners. The calm had about 15 changes a second, which is 59 kB/s. A partner that was replaced, as most are in a cut, sent the whole table of 1.3 MB again.
The simulator had shown only 1.2 kB/s, since its coordinators seldom change when work takes no time, and 4,096 peers make a third of the posts.

So it fed on overload: full hosts changed their coordinators, and the posts filled the hosts. Beside its copies, a peer sent 101 kB/s just after the traffic had ended, and still 43 when the run did, 35 s later.

Real runs now print each host's commonest messages every 10 s, from a sample of one in 64.

## What changed

| Change | Why | Alone |
|---|---|---|
| Partners send stamps of 16 bytes, and an entry asks for the posts that it lacks | Two of three posts were repeats | 988 kB to 407 for each entry, to fill a table of 973 posts. A new partner costs 50 kB at 1,024 arcs |
| A poster holds a change back for a quarter of a second for each arc: 4 minutes among 1,024 | The whole ring then makes at most a dozen posts a second. A change that is undone meanwhile, as most are in a cut, is never posted | with the row above, see below |
| An entry stops for the turn once it has had 64 posts, after its first half minute | Liars obey no such wait | not measured |
| A voter passes on a shortcut that a stale table sent it | It used to drop it, and send back a proof of 8 kB | not measured |
| An entry goes by its own last sight of an arc for as long as the table may lag | | not measured |
| The first turns are twice as quick, and begin sooner | The target's preload begins 10 s after the start, and a lookup with no table is a search | 1,024 entries have their tables in 7 s, not 14 |
| A page's signatures are checked together | | 272 ms of CPU to about 130, for 3,072 posts |

A peer still posts at once when it first starts, or when it finds itself the nearest live public voter and has no post. A dead coordinator's heir waits a sixteenth of the time, unless the ring is cut.

`ringlab sim experiments/many-arcs/cut.json --load 0.1`, one run each, before the last two rows. A peer's kB/s:

| 1,024 arcs | Before | After |
|---|--:|--:|
| Posts, in the healing's 10 s; in the 50 s after | 8.0; 8.5 | under 1.7; under 1.0 |
| All but copies: calm; healing; the 50 s after; once the traffic has ended | 6.9; 79; 23.8; 13.5 | 6.7; 72; 14.9; 7.4 |
| p99 in those 50 s, ms: all writes; first writes; first reads | 805; 1,100; 567 | 805; 1,080; 571 |

On 10,240 real peers, a public standby then sent 4 kB/s in the calm and 10 in the minute after the healing, against run 3's 7 and 29. That build had other changes too.

**The price is a stale table.** Among 1,024 arcs it may name a former coordinator for five minutes, where it took about one. That costs a first read one trip between peers, if its entry has not seen the arc lately, and a shortcut half of one.
We ran the old gossip and the new in one build, once each. The simulator's work takes no time here, so these show the price and none of the gain. Each is a storm's p99, in ms:

| `ringlab sim` | | All writes | Transfers | First writes | First reads |
|---|---|--:|--:|--:|--:|
| `scenarios/large/target-arcs.json --load 0.1 --seed 9401` | old | 797 | 664 | 1,100 | 591 |
| | new, with no haste for the dead | 808 | 742 | 1,130 | 582 |
| `experiments/many-arcs/storm.json --load 0.2 --seed 9402` | old | 744 | 635 | 908 | 661 |
| | new, with no haste for the dead | 748 | 654 | 948 | 648 |
| | **new** | 746 | 631 | 989 | 690 |
| | new, but sights last a minute | 745 | 629 | 958 | 700 |

First writes' p99 was 30 to 80 ms worse in every such run. It rests on about 20 requests, and we did not find the cause. Hastening new posters too changed nothing.

| Option | Why not |
|---|---|
| Posts name no coordinator at all | Real coordinators last for hours, and then the table is right |
| Near arcs' posts travel fast, and far ones' slowly | It needs near partners, and two marks on each row. Visits keep an entry's near arcs fresh anyway |
| A budget alone | At 15 changes a second it would be spent on posts that are stale when they come |
| The first change is posted at once, and then none for a while | After a cut, the first is the one that is undone |
| Digests of the table's cells, in place of marks | A sweep takes a minute for each hop, so a new ring would need a quarter of an hour |

## The start

Hosts were 84% busy for the first 10 s at every size. Among 10,240 peers they then fell to 39%, and among 40,000 rose again to 79%. Each public peer was fetching three or four versions of the table, three times over.
`ringlab sim experiments/many-arcs/start.json --peers 2560 --load 0.25 --cores 112`, built by `experiments/healing/costed.py`, gave the rest:

| A peer's ms of CPU | First 10 s | The preload's 20 s | 20 s of calm |
|---|--:|--:|--:|
| Before | 294, of which 79 were TLS | 505 | 331 |
| With [no knocks after a restart](bugs/TB2-a-restart-knocked-at-the-same-sixteen.md) | 215, of which 20 | about the same | |

The arcs' first terms now open within 5 s there, and not 10. **The preload stays the start's peak,** at one and a half times the calm: every arc beats at its full pace.

**Resting phones each fetched their own arc's whole lineage,** at every start, since they keep it in memory alone. After a month it has a megabyte. On 10,240 real peers that was 12 kB/s for each peer through the preload, or about a seventh of its bytes, and in the simulator 4% of its CPU.
A peer that holds nothing and cannot be dialled now waits by lot, for a time that grows with the checkpoint's age: none up to 36 hours, and ten minutes on average after a month. The same bytes then come at 0.6 kB/s, by arithmetic.
Until then it cannot tell a steward of a lost cohort, vouch for a change of council, or warn that its release is too old. Keeping the lineage on disk would spare a phone its later starts, but not the first, and was not built.

**What is left.** On those real hosts, arcs opened 5 to 15 s after the start, and the preload began at 10. It met whichever uplinks coordinated, and 300 roles were passed on. A third of its first writes timed out, and it ended 5 s before the traffic.

The start's changes of term were 1,015 because a restarted coordinator never resumes its term, and most of the rest passed the role to a better uplink or a less busy machine.

**The lab's preparation** took a host 195 s of CPU, half of it in signing 2,880 handoffs for each of about 130 arcs. The made-up voters of the past now sign with one nonce each, which gives away keys that were never secret. It takes 97 s, or about 15 on eight cores.

## The hosts that could hardly be reached

Hosts 178 and 205, and host 19 after the cut, lost most of what was sent to them, from every other host alike. What they sent still arrived often enough to be heard.

- **No key was stuck.** All 7,148 belong to apps whose read-back ran on host 205 (1,917), or partly on host 19 (5,231).
- **All but one of the 114 barred peers ran on 178 or 205,** and that one on 19. They were alive and did not vote, which is what a bar is for. Nobody can tell such a voter from one that pretends, and the bar is what takes its seat. The promise covers crashes and old disks, and we left it so.
- **They sent no more than other hosts did,** so they did not flood their own tunnels. But the ring may have kept them full. Host 178 stayed out for a minute after it had its CPU back, and recovered only once the cut had taken some of its senders away.

We cut one voter of 48 simulated peers off one way, under five writes a second:

| It hears | Loses its seat after, s | Barred | Packets sent to it, a second | Failed writes |
|---|---|---|---|---|
| everything | | | 20 | 0 |
| 30% | never | no | 70 | 0 |
| 10% | 102; 88 as coordinator | only as coordinator | 163 | 0 |
| nothing | 39; 75 | no | 62 | 0 |

So a peer that can hardly hear draws three to eight times the packets of a quiet voter, or up to four times a real one's at a quarter of the load. Most are resends, pings, and placement's invitations, since each of its own pings brings it back to life. **That is not mended.**

## A peer's steady cost

In 80 real peers at a quarter of the load, the overlay takes 0.4% of the CPU and entries about as much. Checking signatures takes 20%, nearly all for certificates, as in [the last profile](cost-of-a-peer.md).
Leaving out a voter's own signature, fixing one coefficient of a batch, or halving the others would each save about 1% of a peer, by arithmetic. The last two need curve code of our own. None was built.
At the whole load, with no hot keys, faults or tunnels, 80 peers took 17.0 ms/s each at 9d1a9e54 and 15.8 at 4376a442, in 82 and 80 packets (`scenario.py 1 40`, seed 9411, one run each). Nothing on this page acts on two arcs, so that gain is other work's.

An idle peer took 2.0 ms/s there, but **half of that is the lab's:** its delay line, and a watch for pauses that wakes ten times a second. `experiments/cost/idle.py` runs 48 plain peers on loopback, here on four cores of a busy machine:

| Idle | All | Behind NAT: no arc; voter | Public voter | Coordinator |
|---|---|---|---|---|
| ms/s; the goal is 1.5 | **1.0** | 0.5; 0.7 | 1.5 | 2.8 |
| Wake-ups a second | 9 | 5; 6 | 15 | 27 |

Its one runtime ticker was 2.4 wake-ups a second and 0.04 ms, and now naps like the rest. We left the lab's watch alone, since a coarser one would excuse fewer real pauses.

## Wrong guesses

- That the resting phones' lineages were the lab's doing, and on disk in a true ring. The first real run with counts by kind made us look again.
- That the 101 kB/s had the read-back in it. That began just after.
- That the unreachable hosts were dialled and pinged so much that it showed in the ring's mean. Peers behind NAT would then have grown too.
- That `TestLiarsCannotSpoilTheTable` failed by chance once the turns were quicker. It had [passed by chance](bugs/TB1-three-lying-partners.md).
- That a coordinator with 1,024 partners would check their proofs again and again, since it keeps only 128 in memory. It keeps their hashes.
