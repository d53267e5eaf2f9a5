# Testing recovery and restored disks

The tests ran on real processes, from 7282472f to 7af9ae35, beside the release 3baa0ff9 (0.4). Each peer had its own network, disk image and tmpfs.
A snapshot was a copy of the frozen image. A power cut was SIGKILL and an emptied tmpfs.

## What ran

26 random runs had 4 to 13 peers and 4 to 7 voters, with standbys and phones. Under load they mixed joins, leaves, wipes, damaged stores, upgrades, recoveries and returns to snapshots.
Each round ended in a power cut of the whole ring. Every read was checked against the last confirmed write, and none was wrong.

23 runs passed, with 142 power cuts and 79,401 confirmed writes. The ring served within 5.2 s of the last start. Three runs stayed out: FJ7, FJ11, and a wipe beyond f.

About 60 directed runs gave the finds. Each find repeated. Each has a control that passes.

## Finds

| Id | What happens | When last run |
|---|---|---|
| FJ1 | Voters that go back to snapshots from before a recovery wait for nobody, and lose a saved write | fixed |
| FJ3 | After `--accept-outage`, `recover` counts restored voters, and falsely says that every write is kept | fixed |
| FJ10 | After a recovery without loss, f restored survivors let the replaced generation serve. A confirmed write is lost | open |
| FJ6 | A restarted standby of 0.4 ends the wait without showing its blocks. A read is stale | open |
| FJ8 | Restarted clients accept older values after a handoff, on a retry two epochs later, or after seeing a delete | open |
| FJ9 | A running gateway accepts older values once the other history reaches its epoch. So does 0.4 | open |
| FJ2 | `recover` says to upgrade the survivors, and then counts none of them | open |
| FJ7 | If the voters are upgraded together, one late standby keeps the arc out. After a power cut, so does a running one that is too old for its rules | open |
| FJ4 | The advice in `status` bars a recovery for 12 hours | advice changed, which made FJ12 |
| FJ5 | With standbys of 0.4, a council halts the survivors and cannot finish | fixed |
| FJ11 | Restored voters behind pruned blocks blame the network | open |
| FJ12 | Waiting voters advise `recover` even when all voters are up | open |
| FJ13 | A restart just after `--accept-outage` brings the wait back | open |

## Not reached

- Cohorts of 19, liars, delay and packet loss.
- The 12-hour lapse, and clocks that go back with the disks.
- Loss of unsynced writes in a power cut.
- Upgrades from 0.1 to 0.3, re-anchoring, rival recoveries, and transactions across arcs.

## Leads

These come from reading the code, but for the last.

- A merge of two checkpoints can drop the clause of `--accept-outage`, and with it the 12-hour guard on recoveries. True, and fixed as RC5.
- A snapshot from when a peer had released an arc carries no doubt. Seated again, that peer may count as sound. True, and fixed as RC3.
- A holder that is replacing its copy says that it has none, which can end the others' wait. True, and fixed as RC2.
- Restored voters of 0.4 count as seated, so they can vouch for upgraded ones. True, and part of K3.
- A plain `revoke` of the missing member ends the wait, with no warning about snapshots. True, and fixed as RC4.
- If all voters reboot after step 2 of a recovery, a repeated step 2 counts no survivor, though all are back. The first draft can still be signed.
