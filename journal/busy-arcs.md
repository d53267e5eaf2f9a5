# Busy arcs: who leads them, and who sends their blocks

Under uneven traffic over 1% of requests got no answer: 3.3% of `home-bigapp`'s writes, and 7.5% of `import-steady`'s. A coordinator sends every record to 18 voters, so 100 records a second take about 30 Mbit/s.

Every figure is from `ringlab sim`, one run each. Waits are in ms, as p50 / p99, and ∞ means that over 1% got no answer. The `-small` scenarios are in [experiments/busy](../experiments/busy/README.md).

## Why the big app tipped over

An earlier trial cured the worst cause, a coordinator on fibre with no UDP. With further changes it then failed from 50 s on, with its two hottest arcs on 30 Mbit/s uplinks, and nobody knew why the role stayed there.
Printing every question about room showed why a role stays:

- The coordinator asked for 1.75 times its whole uplink *to spare*: about 50 Mbit/s. A probe reads 72 at most, and loads are overstated, so a peer on fibre that led one other arc said no.
- One that led none said yes to three arcs in the same second. It could then shed none, since it asked for 126.
- On a full uplink the window fell to one block, which made blocks larger and slower, which kept it at one. Such arcs certified two blocks a second.

That these tipped that trial over is inferred: its run was not repeated. Now the write p99 is between 1,140 and 1,200 in each 10 s of seed 1.

## What was built

| Change | Why this way |
|---|---|
| A peer with no UDP counts as sending one probe's burst in a round trip | a fixed 8 Mbit/s would also demote peers on a local network, which take TCP by choice |
| A voter offers the arc's *share* of its uplink | it still never moves a lone arc between equals, and it spreads several |
| A jammed uplink asks at once, has all measure together, and prefers an ample heir | the load took about 5 s to be noticed, measured and acted on, and then went to 30 Mbit/s before 100 |
| The window stays open above 40 kB/s | there entries outweigh certificates |
| Proposals of over three packets carry parity, if they take under 20 ms to send | a voter that lacks a packet can sign no later block. On 5 Mbit/s, parity for 30 kB deposed the coordinator |
| Helpers pass proposals on (`internal/fanout`) | the trigger is the link's own backlog, since ballots are late on busy CPUs too, where a further hop would only hurt |
| A client offers a refused write again at each proof | one that was refused twice waited up to 5 s after the overload had ended |
| A standby's first question counts as a fetch | it was sent about 1.7 copies of each block |
| Equal gets wait a twelfth of a read's time for each other | only while one is under way, so a loop of gets never waits. Separate devices gain nothing |

Voters sign nothing new. A forwarded proposal carries its coordinator's signature, and is then judged like any other, so the models are unchanged.

## Each step

Seed 1, on which all this was tuned. **Each row adds to the one above,** so these are not gains alone. `home-bigapp` itself takes over ten minutes, and was run to its end only once after the start.

| Step | `bigapp-small`: writes; read p99 | `import-small`: writes; answered |
|---|---|---|
| Before | 720 / 1,590; 1,060 | |
| No UDP | the same: no such peer led there | |
| Shares | 726 / 1,620; 1,030 | |
| A wider window | 649 / 1,430; 1,150 | |
| Helpers, by their delay alone | 677 / 1,590; 1,110 | 373 / 4,640; 99.1% |
| Parity | 654 / 1,470; 996 | 354 / 2,230; 99.8% |
| Helpers by what they have to spare; standbys ask once | | 376 / 2,590; 99.7% |
| A jam asks at once | | 363 / 1,450; 99.9% |
| An ample heir | 609 / 1,280; 912 | 347 / 1,470; 99.9% |
| Fewer helpers, refused writes offered again, the window as built | | 346 / 932; 99.9% |

In `hot-short` writes went from 416 / 888 to 358 / 724, for a fifth more bytes. Shared gets alone then took the read p99 from 336 to 283, and halved the answers' bytes.

## Helpers that fail

`TestLyingOrDeadHelpersOnlyDelayAnArcBriefly` has 19 voters on 10 Mbit/s, and a load of 13. With honest helpers the slowest write takes 0.5 s. If all six die it takes 1.3 s, and if they swallow proposals and their own ballots, 1.7.
That arc has almost no room, so the last figure is delicate: variants gave 3 and 10 s.

| What failed | Why |
|---|---|
| Choosing helpers by their measured delay alone | a 10 Mbit/s peer had nine voters before its first ballots came |
| Resting a helper whenever the arc waited too long | in an overload that rested them all |
| A hard limit at a third of what a helper has to spare | catching up sent voters back to a coordinator that was worse off |
| As many helpers as were idle | with 19 public voters the coordinator sent to nine, and gained too little |
| Handing on a voter that was still behind | its silence was held against its next, honest, helper |

## The ledger

Writes were 800 to 850 where a first trial of reads without locks had 569, because audits locked sooner and more often. They did so because locks were slow, which was [R641](bugs/R641-audits-of-many-hot-keys.md). With that mended they can wait.

| `ledger-small`, p99 | Writes | Transfers | Audits |
|---|---|---|---|
| The old rule | 1,080 | 1,590 | 2,210 |
| Without going straight to locks when most keys were lately slow to lock | 871 | 1,260 | 2,150 |
| Doing that only when all were, and locking early only if three arcs change twice | 861 | 1,070 | 2,210 |
| That, and transfers wait 250 ms for a read's lock (rejected) | 808 | 1,210 | |
| **As built:** never before a quarter of the timeout | 721 | 1,030 | 2,340 |

## Results

| Scenario, seed | Before | After | Goal, p99 |
|---|---|---|---|
| `home-bigapp`, 1: writes; reads | 96.7% and 97.6% answered | all: 540 / 1,180; 194 / 809 | 850; 600: **missed** |
| `home-hot`, 21: writes; reads | 945; 340 (version 0.3, seed 1) | 326 / 688; 200 / 345 | 600; 330: **missed** |
| `ledger-short`'s storm, 21: writes; transfers; audits | 811; 1,040 (seed 1) | 577; 847; 2,090 | 650: met; 750: **missed**; 2,500: met |
| `import-steady`, 21: writes | 92.5% answered, on seed 1 | 95.7%: 375 / ∞ | 650: **missed** |
| `storm-small`, 21: writes; a peer's kB/s | 286 / 382; 96.1 | 285 / 391; 96.7 | no more bytes: within 1% |

Nothing that was kept was tuned on seed 21. All ran before payments between two busy accounts asked both arcs at once. The big app's run on seed 1 came before shared gets and the window's last form. No run broke a promise. Further seeds, `home-storm` on 1,280 peers, and real processes were not run.

## What holds the rest

- **A transfer to a crowded account takes 5.5 round trips,** about 540 ms, since that arc votes last. In `hot-short` flight alone is 555 of the slowest writes' 760 ms.
- **The big app's slowest 1% are between two busy accounts.** The less busy one keeps an intent for about four round trips. Its reads wait for that, and the next transfer waits for them.
  That makes a floor of about 1,000 for writes and 680 for reads (argued). With one quiet account the p99 is 864, and with two, 695. Asking both arcs at once has since cut it for writes, at some cost to reads.
- **An import still overloads a stretch of the ring that has no fibre.** On seed 21, six arcs of 32 stayed slow. One peer on 30 Mbit/s led two, and their helpers had 10 Mbit/s or no UDP.
  Honest helpers were rested there too, and arcs that share a helper each count on all that it has to spare. Easing both gave only 96.2%. Peers behind routers, three quarters of all, still send almost nothing.
- **Elsewhere an import's slowest are in its first ten seconds,** while roles move and new coordinators' pacers find their rate. Arcs that stay on 30 Mbit/s then certify in about 200 ms, against 105 on fibre.
- **A peer that has sent little can measure itself too low,** since a probe of six voters times its pacer and not its line.
