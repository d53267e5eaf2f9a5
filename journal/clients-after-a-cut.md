# A cut that outlasts itself: the clients' share

**Problem.** On 2,560 real peers, requests still failed 65 s after a cut of 40 s had healed. The goal is 5 s. **It is not met on a ring that is short of CPU.**

`ringlab sim experiments/healing/short-cut.json --peers 320 --load 0.25 --seed 32` has the cut alone. With free CPU its last failure came after 3.5 s, so no stale mark or back-off in a client explains the minute.
With `--cores 15`, of which the calm takes 11.5, it came after 34 s. So the healing overloads the ring, and the overload feeds itself. Each figure here is one run.

| A second's work, with 16 cores | Calm | First 10 s after the healing |
|---|--:|--:|
| Clients' lookups | 790 | 2,280 |
| Handshakes on connections, at 3 ms or more each | 355 | 1,080 |
| The overlay's pings, inquiries and findings | 750 | 7,850 |
| Ballots on blocks | 3,570 | 440 |

## Handshakes

| With 15 cores | Later writes answered, from 5 to 40 s | Last failure, s |
|---|--:|--:|
| Searches for an heir back off to 8 s | 75% | 34 |
| That, and a stalled lookup waits longer and opens one path, not three; no TCP for a fourth try that was refused | 96% | 16 |
| That, and a third as many juries while dials are rationed | 95% | 16 |
| As it stands: the second row with no back-off of searches, and with the horizons below | 94% | 17 |

The juries gained nothing, and are [a patch](../experiments/healing/fewer-juries.patch). The gentler lookups left first contacts in a storm as they were: their p90 went from 775 to 777 ms.

**Fewer searches were landed, and taken back.** In the cut, devices sent 4,800 lookups a second. The back-off made that 2,700, and with 12 cores the servable requests answered went from 78% to 91%.
But survivors answer for a cohort that the stewards have replaced, so a client found a recovered arc up to 8 s late. It is [a patch](../experiments/healing/fewer-searches.patch). A cheaper search should be tried in place of a rarer one.

That showed an older fault. A client refuses an arc's requests until its probe is answered, and a long probe backed off to 5 s, which the searches had hidden. A read of an arc that is said to be out is now retried about once a second.

## Withdrawals

On real hosts, two in five of the later failures said that an earlier write of unknown outcome could not be withdrawn. A stall on a hot key leaves hundreds of those. Each needs a signed withdrawal in the app's own backlog, and all calls on the key wait for all of them.

A write that timed out is at its deadline, so one unsigned horizon settles them all. It is the test by which a card that may not withdraw a write already sees it lapse. A client asks twice a second while a call waits at a position with eight or more.
An old intent holds the horizon back, so the withdrawals still go too.

| `ringlab sim experiments/healing/hot-keys.json --arc-peers 40` | Seed 51: without, then with | Seed 52 |
|---|---|---|
| Hot writes answered in the first 5 s | 53%, then 85% | 95%; 95% |
| Last failure, s | 13.9, then 3.6 | 0.6; 0.6 |

Seed 51 breaks `serves` either way: for 4 apps in arcs, then for 3. Those three spells end within 4 s of the healing.

## What is left

- The overlay's burst is the largest count of messages, and most of it is about peers that are in no cohort of the asker's.
- On slow uplinks, the handoff that gives returned peers their seats back fails writes 20 to 30 s after the healing ([R1050](bugs/R1050-a-cuts-backlog.md)).
