# A model of a year of seats

## Why a model

The costs of a placement rule show over weeks, and capture over years. The simulator takes about 20 minutes for six hours of 320 peers. `experiments/seats` plays only comings and goings, with no
messages, and gets through a year of 2,500 peers in 90 s. Nothing in it was fitted. Its README has the table of every rule tried.

## Against the simulator

| `home-day` | Model: median, and 90% of 200 seeds | Simulator, seed 1 |
|---|---|---|
| First release: GB of first copies for each peer a day | 1.43 (mean) | 1.36 |
| First release: most changes of one arc's voters | 72 (mean) | 66 |
| New placement: whole copies in the six hours | 3, and 0 to 8 | 0 |
| New placement: most changes of one arc's voters | 41, and 33 to 52 | 34 |

The simulator moved 25 MB in all, where the first release moved 119 GB. Its one seed lies at the low edge of the model's range on both counts. So either the seed is lucky, or the model
overstates the cost; a tenth of the model's seeds have no copy either. More seeds would tell, and were not run. The model still has the first release's 40 s wait, and lacks the ones that gather changes.

## What it changed

**The odds.** The threat model took a seat to be a liar's as often as a peer is, and replaced each seat 12 times a year. That gave 1.7% a year for 2% of liars. In the model liars stay up
and offer the most, so they hold 3.4% of the seats, and the chance is 14%.

The product prints odds, so it needed a formula. The first thought was the old one with the true turnover, which is 90 changes for an arc each day; that makes capture certain. Nearly all of those changes
move the same few phones in and out, and liars never move. So the old formula is kept with the seats' share, and its one free number is fitted to the model:

| Voters | Model | 3 draws a year | 3.5 |
|---|---|---|---|
| 13 | 91% | 94% | 96% |
| 19 | 13.9% | 14.2% | 16.2% |
| 25 | 0.94% | 0.79% | 0.92% |
| 31 | 0.053% | 0.040% | 0.047% |

3.5 errs less on the hopeful side.

25 voters cost 40% more bytes. Over TCP, with the nearest voter coordinating, they also took the storm's write p99 at 160 peers from 976–1,150 ms to 1,740–2,380 (three seeds). With paced links and a
coordinator that has room, that difference is gone: 420 ms and 400, on one seed. The default stays at 19 only because larger rings were not measured.

**The defaults.** A week of the target under each pair of capacities, before spares caught up:

| Server, phone | Fed holders for an arc | Changes a day | Moved ÷ leavers' | Phones' votes |
|---|---|---|---|---|
| 2 GB, 1 GB (the old defaults) | 13.4 | 2 | 1.1 | 0% |
| 10 GB, 2 GB | 25.3 | 95 | 2.06 | 11% |
| 20 GB, 2 GB | 25.3 | 95 | 2.06 | 11% |
| 20 GB, 3 GB | 25.4 | 135 | 2.75 | 21% |

3 GB would let a phone hold the largest arc that does not split, and was the first choice. It also doubles a phone's reach, and so the churn. 10 GB is enough for a server today; 20 lets the data double.
A home remembers its capacity, and an upgrade does not take more of a volunteer's disk unasked.

**Spares' catching up** was missing from the model. It adds 0.003 GB for each peer a day, since most spares are recalled before their next purge.
