# The blows that a ring must bear

`experiments/blows/blows.py` writes the scenarios, and `summary.py` prints their reports. They have the target's peers and traffic, hot keys included, on 160 simulated peers in 4 arcs.

    ringlab sim DIR/NAME.json --load 0.25 --seed S

Seeds 201 and 202 have free CPU, and 203 has `--cores 10`. Nothing was tuned on them. The build is bf7adb24. **The load is a quarter of the peak,** and four arcs say little about the worst of 1,024.

| Blow | Goal | 201 | 202 | 203 |
|---|---|---|---|---|
| The refill after a 5% storm: its writes' p99, and the calm's, ms | a tenth more | 706; 694 | 720; 723 | **739; 655** |
| 20% lost in a minute: settled, s; changes | 60; 2 | 30; 1 | 36; 2 | 35; 2 |
| 30% | 60; 2 | 36; 1 | 35; 2 | 34; 1 |
| 15% twice, the slower | 60; 2 | 39; 2 | 34; 2 | 34; 2 |
| A 30% cut of a minute: servable requests answered | 99.5% | **78.9%** | **94.7%** | **98.6%** |
| its last failure after the healing, s | 5 | 2.5 | 2.9 | **7.4** |
| copied, GB | no whole copy | 0 | 0 | 0.01 |
| Three cuts of 20 s: the worst share | 99.5% | **81.4%** | **96.3%** | **99.2%** |
| the latest last failure, s | 5 | **6.0** | 3.1 | **7.4** |
| A quarter of the time in pauses of 300 ms: ordinary writes; hot ones | 99.9% | **98.8%; 97.2%** | **97.7%; 96.9%** | **98.4%; 92.5%** |
| One peer in twenty lies, through a 5% storm: the storm's p99, and the honest ring's, ms | twice | 729; 728 | 707; 710 | 713; 722 |

The storms and the liars left no write unanswered, and the pauses caused no copy. Both kinds of cut broke `serves` on seeds 201 and 203. On 201 that was the hottest account, whose transfers also needed an arc that was out.

Later, with [the changes for cuts](burst-after-a-cut.md), on seeds 221 and 222, and 223 with `--cores 10`. No promise was broken, and the goals are still missed.

| Blow | Goal | 221 | 222 | 223 |
|---|---|---|---|---|
| The cut: servable requests answered; the last failure, s | 99.5%; 5 | 100%; 1.5 | **99.2%**; 4.5 | **98.4%; 5.3** |
| Three cuts: the worst of each | 99.5%; 5 | 99.99%; 2.7 | **99.2%**; 3.3 | **97.9%; 7.3** |
| Pauses: ordinary writes; hot ones | 99.9% | **99.89%; 98.0%** | **99.0%; 98.3%** | not run |

And with [the upheaval](upheaval.md), at 4376a442, on seeds 531 and 532, and 533 with `--cores 10`:

| Blow | Goal | 531 | 532 | 533 |
|---|---|---|---|---|
| The refill's p99, and the calm's, ms | a tenth more | 778; 740 | 644; 701 | 722; 725 |
| 20% lost: settled, s; changes | 60; 2 | 36; 1 | 42; 2 | 34; 2 |
| 30% | 60; 2 | 36; 1 | **93**; 2 | not run |
| The cut: servable requests answered; the last failure, s | 99.5%; 5 | 99.8%; 3.1 | **98.9%**; 2.7 | **99.4%**; 3.2 |
| Three cuts: the worst of each | 99.5%; 5 | **98.8%; 6.4** | **98.9%**; 3.9 | **98.8%; 5.5** |
| Pauses: ordinary writes; hot ones | 99.9% | **94.7%; 86.7%** | **99.1%; 93.6%** | **99.7%; 99.0%** |
| The same at 9d1a9e54 | | 98.8%; 95.7% | 99.7%; 96.9% | 98.7%; 98.3% |
| Liars: the storm's p99, and the honest ring's | twice | 712; 704 | 737; 732 | 717; 724 |

**Pauses may have got worse.** With two more seeds on a build between, they broke `serves` in three runs of five, against one before. The cause was not traced. Two of the findings began in the preload, which pauses stretch to the traffic's start.
The run of 93 s was not traced either. Another seed took as long on both builds, since a reachable voter's seat waited for a copy. The two storms of 15% were not run again.

## The storm up to which the minute holds

An arc settles in time while it has a standby for each lost voter, so unless it loses 14 of its 32 holders. By arithmetic, for a ring whose arcs all have their standbys:

| Lost within a minute or so | 10% | 15% | 20% | 30% |
|---|--:|--:|--:|--:|
| Late arcs of 1,024 | 0.001 | 0.1 | 2 | 71 |

So it holds up to about 15%. Storms within the hour add up, since refills wait.

## Budgets that wobble on a nearly full ring

`experiments/blows/thrash-full.json --load 0.05` gives 160 peers 1.7 to 2 fair shares, and a third of the phones' budgets swing. Such a ring is founded with 16 arcs of 1 GB, since wide ones would not fit.
On seeds 301 and 302 no voter changed, nothing bounced, no peer ended over its budget and every write was answered. Standbys shed arcs, so 14 and 15 GB were copied, and 10 and 11 arcs ended short of holders.
[R1190](bugs/R1190-a-nearly-full-ring-keeps-dead-voters.md), [KN15](bugs/KN15-a-voter-passes-its-capacity.md) and [CK1](bugs/CK1-a-voter-passes-its-monthly-traffic.md) are as they were.

## The stewards' commands

On 32 real peers in one process, with 4 arcs and default cohorts, once each. After every peer had rebooted and two stayed away, all arcs served 11 s after `checkpoint --accept-outage` began.
After one arc lost seven voters, `recover --all` took 43 s, which is four of its waits of 10 s for voters that are gone.
