# A starved coordinator takes its own pulse

## The problem

On 2,560 real peers nearly all of a storm's unanswered writes, and most failures after a cut, were in arcs whose coordinator stalled for 70% of the time or more. It [asked for relief](relief.md) after 5 to 18 s.
It waited 5 s on a measure that is a mean over 8, and could ask once in 15 s. A hot arc always wants a better uplink, and that question used up the turn.
On packed hosts one arc stayed so for 20 s, since the burst after the cut had deposed all who could have taken over.

## The rule

A coordinator with work rings an alarm every 150 ms, and every 10 ms once that is late. When its stalls exceed a quarter of the time by 400 ms it asks for an heir, every 2 s and apart from any question about uplinks.
One pause cannot do that. The heir must be three times as punctual and under 10 ms late, so the role stays where all are starved. One that was lately deposed comes last.
Only the coordinator begins this and the nearest yes wins, as before. A liar that was deposed can now win again, if the coordinator is starved and no other says yes, until it is shunned.

One simulated arc of 19 voters with 83 writes a second, on three seeds:

| | Before | After |
|---|---|---|
| Stalled 70% of the time, in stalls of 40 ms: the role moved after, s | 9.2, 7.1, 11.7 | 3.3, 1.7, 1.7 |
| Half of the time, in stalls of 100 ms | 6.3, 0.6, 1.6 | 3.0, 0.6, 1.6 |

Over a second of the 3 s goes to voters that time their uplinks for the first time. A pass or a handoff holds the slowest write for 280 to 320 ms.

## What it costs

Every voter stalls in spells, for 1 to 60% of the time. Stalls in the simulator delay work and take no capacity away, so this leaves out the collapse that relief is for. Thirty new seeds of 2 minutes:

| Changes of term; p99; p99.9, ms | Spells of 2 s | Spells of 10 s |
|---|---|---|
| Before | 47; 635; 865 | 35; 573; 814 |
| **The pulse** | 159; 659; 980 | 57; 510; 767 |
| Twice the threshold, and 15 s before leaving a line that is under half full (`experiments/healing/patient-relief.patch`) | 88; 668; 970 | 41; 550; 830 |

So it costs a little where trouble is brief, and gains where it lasts. On the ten seeds that it was tuned on, the last row had looked best in both columns.
With every peer in pauses of 300 ms for a quarter of the time, 160 peers answered 99.84% and 99.66% of ordinary writes, against 99.89% and 100% before, with 3 changes of term against 6.

## Most changes of term were about uplinks

[A later rule](upheaval.md#roles-that-moved-sideways) replaced this one.

In 3 minutes on 2,560 packed peers, 141 of 231 changes of term were for a better uplink. Of those, 28 went from fibre to cable and 48 to an equal line. Another 56 went from cable to fibre, at about a tenth of the cable's rate.
The likely cause is that a host's stalls make its uplink read low, and jam it on waking. So a line that is under half of its best reading is now left only by a punctual machine, and, but for a jam, only for another.
**No gain has been shown.** Neither the simulator nor stopped processes on one machine misread their lines. On 10,240 real peers such moves were 154 without the rule, and 181 with it on hosts that stalled three times as much.
There the pulse also moved 249 roles in 3 minutes, many from fibre to slower lines, and after the cut some coordinators stayed while 80% stalled. Probably no heir was punctual enough.

An uplink is also timed less often while its measures agree, and not by a voter that is too late to be chosen. The contests stay, since a wide arc's coordinator sends more than a 10 Mbit/s line carries even with carriers.

## Wrong guesses

- That five late beats of eight would do. A fixed gap falls into step with regular stalls, and missed a machine that stalled for two thirds of the time.
- That a pulse can outlive its term. A coordinator that got its role back ten minutes later gave it up at once.
