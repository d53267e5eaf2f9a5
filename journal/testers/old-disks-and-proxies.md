# Testing the fixes to old disks, roll calls and standbys

Tested at cb569a63, on real peers in network namespaces, on a very busy machine. The fixes were FN1, FN2, FL1, CK4, OP30, CR17, CR18 and FL2.
No confirmed write was lost but those that a restored snapshot took, and no answer was wrong. Most trials checked each read against its key's last confirmed and last sent value.

## What ran

| Trial | Result |
|---|---|
| About 130 rounds of crashes, crashes while starting, reboots, moves with `--moved`, changed witnesses and cut pairs, in rings of 1 and 6 peers | The arc always served again. No peer warned that its disk had gone back |
| Upgrades from 3baa0ff9 a peer at a time, with old or dead standbys, a leave, a death and reboots, 6 runs, one with four arcs | The rules rose in all. One arc of four with a dead voter waited after a reboot, as the manual says |
| All voters upgraded together beside a dead standby: stopped, killed, put back first, or moved, 5 runs | Each served within 8 s |
| Two arcs whose disks all went back, recovered one by one, and then joins, leaves and a reboot, 2 runs | Both waited, and served from the recovery on |
| CR17's script, and its two variants with phones, once each | Each served again within 10 s |
| Reboots of all, with most public members in pairs that have no path, amid joins, leaves and wipes, with 4 and 7 voters | It served within 10 s, but for 6 rounds. See the leads |
| A small disk that missed the overwriting of 125 MB, once | The voter caught up |
| The promises' check, `upgrade` and `endings` | Both pass, with 34,804 recorded calls. No faults were planted |

## Finds

- **FO1.** After restored disks, the stewards run `recover --accept-loss`. If most survivors restart before its last signature, it is published, but the new generation waits until a second recovery. The note that ends the doubt is only in memory. It showed in 2 of 2 runs. It is new: b906154d served, in 1 run.
- **FO2.** A voter whose staged copy has filled its disk stays behind after the app deletes nearly everything, as its warning advises. One more absence then stops the arc. It showed in 4 of 4 runs, and a restart freed it in 1 of 2. By reading, stale staged records go only with a write that waits for room. It is not new: b906154d sticks too, and 3baa0ff9 exits.

Each has a control that passes.

## Not reached

- The scripts of FN1, FN2, FL1, OP30 and CR18 were not run again, and CK4's failed first start was not tried.
- PC9's fix had not landed.
- Cohorts of 19, outages of over 12 hours, and upgrades from versions 0.1 to 0.3.

## Leads

- Two standbys of a small ring died just before an upgrade. The rules then took over 3 minutes to rise in 2 runs, and had not risen after 4 and 7 minutes in 2 more. At b906154d they rose within 30 s. FL2's page accepts a delay, but by reading it can last an hour while much of the ring is out of reach. The manual says "soon".
- With four voters, a reboot of all, pairs with no path, and one peer that had lost `data/` or `data.synced`, the arc was out for the 60 s that it was watched, in 6 rounds. It served once the paths were back. Those that were looked at had two faults where f is 1. Version 0.4 was not compared.
- With one path missing, a peer's `status` can still say that its arc "refuses its keys", and advise `recover`, while the arc serves.
- A voter that leaves just after the last upgrade shrinks a cohort of four to three, beside idle peers of 0.4.
