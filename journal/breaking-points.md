# Where the ring breaks

**The first thing to break is a hot arc whose coordinator stalls, already at the target's own load.** At twice the load the hot arcs fail for good. A storm of 20% breaks no promise. No run showed a lost write or a wrong answer.

## The questions, written before the runs

40,000 peers fit their hosts only at a quarter of the load. These rings are small enough that their hosts should have room, so that what breaks is the product.

1. Do 2,560 peers answer 99.99% of the storm's writes at the whole load, with a p99 under 1,200 ms? That takes 48 hosts.
2. What breaks at twice and four times the load, with ten times the hottest record or account, and in a storm of 20%? The clients alone need up to 30 cores, so one machine cannot tell. Each is 640 peers on 16 hosts.
3. Do wobbling budgets bounce any data on separate hosts, with wide arcs? That is 640 peers on 8.

## The runs

The build was 0a2bb9a4, on [hosts like the target's](target-at-full-size.md#every-run) and with the same command. Each is one run, on seeds 9301, 9302, 9303, 9305, 9304, 9306 and 9307 in turn.
`experiments/packed/harder.sh` makes the three harder scenarios. Hot keys keep their rate at any size, so 640 peers put them in 16 arcs where 40,000 have 1,024.

| Ring | The storm's writes: answered; p99, ms | Hot keys' writes | The median host: busy; stolen, % | Broken |
|---|---|---|---|---|
| `target-280s`, 2,560 peers | 99.76%; 1,531 | 93.9% | 43; 7 | nothing |
| `target-storm`, twice the load | 95.0%; infinite | 59% | 58; 8 | `serves` |
| Four times | 73.2%; infinite | 15% | 72; 7 | `serves`, `watches_keep_up`, `refusals_on_time` |
| Ten times the hot record: 8,000 reads and 960 edits a second | 97.7%; infinite | 68% | 45; 18 | `serves` |
| Ten times the hot account: 1,500 transfers and 2,400 reads | 95.4%; infinite | 11% | 45; 10 | `serves`, `refusals_on_time` |
| A storm of 20%, at the whole load | all but one; 1,593 | 99.98%; 2,061 | 34; 10 | nothing; settled in 40 s |
| `hosts/wobble` | all; 693 | | 53; 8 | `serves`, in the preload |

## What sets each

- **The whole load.** Two hot arcs had nearly all of the unanswered requests. Each lost its coordinator to a stall, on a host with 17% stolen, and then refused much of its load for 10 to 18 s with uplinks over 80% busy.
  So a hot arc has too little slack to work off a backlog. An [earlier build](target-with-carriers.md) answered 99.91% with a p99 of 1,160 on 64 hosts; one run of each cannot tell builds from hosts. After the cut, the last failure came at 21 s.
- **Twice and four times.** The three worst arcs' coordinators stalled for 17 to 77% of the time, and some filled their uplinks, while hosts had cores to spare. One coordinator's loop on a shared host carries about 1,000 requests a second of this mix.
  Each step is thus lower than the [simulated knees](headway.md), which have no cost of CPU.
- **The hot record** held in the calm, with 93% of the hot writes answered. It failed in the storm, when its coordinator's host lost 46% of its CPU.
- **The hot account** never held. Its arc served about half as many requests as those of twice the load, so past its capacity it does not go on at capacity. Other arcs lost writes behind its locks.
- **Wobbling budgets** bounced none of 663 copies, and both lulls settled, in 45 and 5 s. `serves` broke for 9 apps in arcs, and the five that the report lists began in the preload of 250 kB photos. It was not run on 40,000 peers.

The checker took 16 minutes on the run at twice the load, and under 4 on each of the others.
