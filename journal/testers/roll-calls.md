# Testing the fixes to handoffs and upgrades

Tested at 5f8e9874, on real peers in network namespaces. No confirmed write was lost, and no answer was wrong.

## What ran

| Trial | Result |
|---|---|
| CR7's script, 2 runs, and 2 with a disk filled after the copy | The newcomer is not seated. The arc serves |
| CR10's script, with 1 and 4 founders | Both pass |
| CR11's script | Its set-up now fails, since it wants a handoff within 40 s. Without that line, all 7 are seated with no outage |
| OP13's and OP14's scripts, once each | Both pass. OP14's race was hit, and the upgrade mended it |
| Joins and leaves under steady writes of 0.2 to 6.6 MB/s, on lines of 4 to 80 Mbit/s, 5 runs | Every leave ended within 11 s. The longest outage was 5.6 s |
| Upgrades from 3baa0ff9 under churn, 3 runs | 32 joins, 32 leaves and 144 kills, stops, pauses and cuts. 15,124 puts and 4,610 transfers were confirmed. Reads and sums were checked |

## Finds

- **FK1.** Newcomers that lag still count as ready, so they enlarge the next cohort, and the roll call then refuses the whole change. A dead voter kept its seat for over 100 s beside a level learner. A second death put the arc out. CR11's fix caused it. It showed in 2 of 2 runs.
- **FK2.** A voter whose disk another file has filled refuses blocks, but still runs out of room and exits, also after a restart. It showed in 5 of 5 runs. Its claim of no room then lapses, so a second full disk put the arc out, in 2 of 2 long runs. The cause is inferred, not proved.
- **FK3.** Voters that are upgraded together take their disks for possibly old, and wait for every holder. One absent member keeps the arc out. It showed in 5 of 5 runs. Upgrading one at a time passes.

Each has a control that passes.

## Not reached

- HO6's and CR9's fixes were read, but their scripts were not run.
- Cohorts of 19, delay, loss and slow uplinks.
- Upgrades from versions 0.1 to 0.3. Their documented stop should meet FK3.
- Full disks on anything but tmpfs.

## Leads

- FK1's refusal should also hold up a `leave`, or the relief of a voter with no room.
- One upgrade run refused 368 puts. FK3's warning was in its logs, but the cause was not traced.
- A learner that had declined an arc held 77 MB against a budget of 12.6 MB.
- One stopped voter and one full disk put an arc of four out, with no `full`. R400 accepts that, but the known issues do not say it.
