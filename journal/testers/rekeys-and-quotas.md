# Rekeys, revocations, councils and quotas, at abbee437

Unchanged programs ran as separate processes. Each find showed 3 times or more. Every control passed.
For OP20, `init` alone ran on a settable clock, a day back.

## Finds

| Id | What happens | Beyond plain use |
|---|---|---|
| OP26 | `import --replace` of a backup that fits deletes every balance, and then stops with `full` on every run | A full app, and an account closed since |
| OP25 | So it does after a rekey, because of OP19 | A lowered quota |
| OP24 | Revoking again with `--keep-existing` leaves the key out, so one arc goes on obeying it | A change of council behind a cut |
| OP23 | For the same reason, a client never hears of an ended key | An offline signature |
| OP20 | A routine checkpoint that is published late shuts new devices out, until the next | An offline signature |
| OP28 | One voter keeps an overtaken quota. With another down, the app cannot write | A change of council beside a cut |
| OP21 | Two stewards who each revoke a voter stop an arc, and both exit 0 (3 runs of 4) | Commands at once |
| OP19 | A rekeyed app with members cannot delete over its quota | |
| OP22 | After two lost rekeys, members' groups cannot be written or restored | |
| OP16 | Another steward's repeated `admit` lifts a quota | |
| OP17 | `admit --replace-key` takes back another steward's raise | |
| OP18 | A new draft drops an unfinished `--accept-outage` | |
| OP27 | Over its quota, a guarded delete under the app's own id is `full` | |

## What held

| Run | Result |
|---|---|
| 6 rings of 4, 7 or 19 voters: 364 `revoke` commands, 55 rekeys, 336 `quota` commands, changes of council, and 166 kills, pauses and cuts | 51,927 transfers and 262 exports matched the record. No revoked device was served |
| 3 rings with members: 43 rekeys, 172 resets and 79 faults | 10,701 payments, each once in both histories. 68 exports matched |
| 14 recoveries that another act of the council interrupted | All finished, half at a second try. Nothing was lost |
| 20 rounds of dismissing voters and revoking them as soon as allowed | No write was lost |
| 81 restores beside a rekey, reset, revocation or quota; 63 into full apps | All ended exact |
| About 125 changes of quota, with 4,867 puts | No early `full`. Six passed a lowered quota, as in ST8 |
| 34 random series of overlapping checkpoints | No council stuck, and every confirmed revocation held. In one, an app got `unavailable`, probably by OP23 |

Two faults of the harness were mended.

## Not reached

Cards of 0.1, mixed releases, devices with outlines, rings of over 4 arcs, wrong clocks, delay, and rekeys across a lossy recovery.

## Leads

- A removal that the ring refused seemed to take effect once the threshold was lowered again, and unseated later newcomers (2 runs, not traced).
- `import --replace --unreadable` lists again a member whom a lost file had removed (1 run).
- The hint for a new steward omits `--via`. Without it her `sign` fails.
- By the code, a device with an outline never learns of an ended admission key, despite E12.
