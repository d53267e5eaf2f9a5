# Testing the core: routers, XFS, lossy links and mixed releases

Tested at b906154d, on unchanged peers in network namespaces. No saved write was lost, and no answer was wrong. Both finds have a script and a control that passes, and 3baa0ff9 shows neither.

## Finds

| Id | What happens | Takes | Repeats |
|---|---|---|---|
| CR17 | Two voters that cannot dial each other wait for each other after a reboot. Their arc of 4 stays out, with every peer running | Both are behind one router, and one has the last seat. Or phones restart beside a member that has only an IPv6 address, or is in their home | 3 of 3, and once for each other way |
| CR18 | A voter's copy stops half-way with 100 MB of ballast unused. It keeps its seat, so one more absence stops the arc | A ring of one arc, a small disk, and many missed overwrites | 3 of 4 |

## What held

The load and the checker are those of the first check of every promise. Its model was changed in one place: Redis's `SET` on a collection is now `WRONGTYPE`, as the manual says. Three records failed before that, and pass with it.

| Voters | Special | Calls | Kills |
|--:|---|--:|--:|
| 4 | XFS; each kill loses what was not synced | 18,056 | 73 |
| 4 | UDP; the whole ring reboots, also as an epoch ends; spells of 5 to 35% loss and up to 900 ms of reordering; large packets dropped | 28,817 | 106 |
| 7 | UDP, 40% phones; reboots with a wiped member, or with voters that missed a handoff | 17,451 | 216 |
| 4 | 3baa0ff9, upgraded a peer at a time; 4% loss, 3% repeats, 50 ms of reordering, and such spells | 17,905 | 61 |
| 4 | Peers go to and fro between the two releases, through joins, leaves and cuts of single pairs | 39,177 | 112 |
| 19 | UDP, 2% loss, 40% phones; 7 cuts of 30%, each followed by a reboot of all | 2,834 | 184 |

In the first four runs the peers had no witness, so every start counted as a reboot. No fault was planted to test the checker.

- **Routers.** Six homes had Linux's NAT and miniupnpd, by UPnP or PCP. Routers restarted and changed address, three and then all at once, and no call failed. After a power cut of all homes, one did.
- **Idle homes.** Routers forgot UDP after 30 s and TCP after 120 s. Some drew ports at random, and two passed no UDP. After 16 idle minutes, puts took at most 0.5 s, and both watches had the news within a second.
- **Full XFS.** Four disks of 330 MB were filled by the app, by another program, and beside partial copies that shared their blocks, with power cuts. No peer exited, and every value was read back. A program that kept taking all freed room made a peer wait, and a power cut then stopped the ring until room was freed.
- **19 voters at the least uplinks.** With 9 phones at 1 Mbit/s, 14 servers at 5 and an 80 ms round trip, the arc served 8 to 16 s after each of 4 reboots, and 4 to 9 s after 2 crashes.

The cores were shared and often starved, so no promise of time was judged.

## Not reached

Liars, wrong clocks, quotas on XFS, a session's renewal after an hour, NAT-PMP, routers from a shop, and both finds with 19 voters.

## Leads

- **Once, an arc of 19 had not served 75 s after a reboot of all 24 peers,** which followed an upgrade and a cut of 30%. Most voters still lacked some members' word 20 s later, public peers' too. The run ended there, so its 10,000 calls were not checked. It did not repeat in 15 tries. In some of those the harness delivered most packets late, which may be the cause. But a reboot sent about twice the packets of a crash, so the roll may also keep a slow network full.
- Two voters in one home each say that their arc "refuses its keys", and advise `recover`, while it serves with one other voter down.
- In a small ring, one pair with no path had peers say "much of the ring is out of reach" for minutes. By the manual, they then split nothing and take no standby.
- Beside a voter whose copy waited as in CR18, a reboot of the other three kept the arc out for 55 s.
- From reading: a voter that truly lacks room for the difference waits for good too, and keeps its seat if nobody can take it.
- From reading: a purge that lacked room still counts as that turn's, so deleted values may stay until the next.
