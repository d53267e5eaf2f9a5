# A test of the fixes for apps

The fixes since abbee437, tried on real processes.

**Commits.** a1c777b0 for most, then 91514ef5, 07532d9a and 737b0099. Controls used abbee437 and release 3baa0ff9.

## What ran

No run gave a wrong read, or applied a write twice.

| Run | Size |
|---|---|
| The scripts of OP19, OP22, OP25, OP26, CL16, CL18 and CL19 | All pass |
| Random imports near a quota, with members, rekeys and removals | About 50. Each finished or changed nothing |
| Loans, with resends through three gateways and kills | 3 rings, one upgraded under load |
| Followers of a group, checked for torn and stale copies | 65,000 pages, under kills, pauses and an upgrade with 5,000 ttls |
| Watches of lists under cuts | 3,800 states, all true and in order |
| Clocks put back by 200 s, with restarts, a death and newcomers | 5 rings. They kept serving |

## Finds

| Find | What happens | From |
|---|---|---|
| FM1 | If an app's junk has filled its holders, a restore takes the balances away and never finishes | FI2's fix. Mended at 737b0099 |
| FM2 | A refused import advises emptying the app first. That ends all members' rights to groups | FI2's fix |
| FM3 | In a ring that is minutes old, a client with a slow clock cannot write under its own id | R640's fix |
| FM4 | After an outage of 20 s, a busy group's watchers wait 40 to 70 s for news, and stay so | A hole in CL12's fix |
| FM5 | Gateways of 0.4 and of this release reset each other's cursors on every page | CL13's fix |
| FM6 | A restore of a group whose values grew to its limit never finishes. Since FM1's fix, only without members | Older |

## Not reached

Lying voters, slow lines, phones, splits under load, cards of version 0.1, and PC9's late write itself. RU1's case met only random load.

## Leads

- An import that begins again by itself keeps only its count of deletions. It may no longer name the members that need a reset.
- Pages of changes grow again only after one that took under a quarter of the timeout. With a long round trip they may stay at one key.
- `accept --other-file-lost` now scans every arc first, so any outage may stop it.
- 872 writes that borrowed left 4.2 MB of overhead. None failed, but more may exhaust the overdraft.
