# Testing watches, changes, sorted reads and expiry

Commit abbee437 ran as real processes on a busy machine, with 4, 7 and 19 voters. No confirmed write was lost. One wrong answer was found.

## Finds

Each repeated, has a script, and passes with its trigger left out. The causes come from reading, and no fix was tried.

| Id | What happens | Takes |
|---|---|---|
| CL13 | An old cursor is served with no `reset`, and the copy is wrong | An app that moves to a new ring |
| CL18 | Pages of a group whose keys are expiring fail, though gets and puts work | A client that cannot reach the coordinator, such as a page without WebSocket after its restart |
| CL16 | `Sorted` never ends, and a new watch keeps resetting | A full arc, and expiring keys |
| CL15 | A group's watch gives neither news nor an error | A card that expires |
| CL12 | 400 watchers of a busy group, on one gateway, wait 33 to 66 s for news | Plain use |
| CL11 | A key's watch of 2.4 MB fills the line, and gives nothing | 2 Mbit/s |
| CL14 | `mobile`'s `Changes` never gets a page of 2 MiB | 2 Mbit/s |
| CL10 | An idle watch of a group that has only its own key of 100 kB downloads 465 MB a day | Plain use |
| CL17 | Any idle watch of a group costs about 19 MB a day | 19 voters |
| CL19 | One edit ends the watch of a list over 4 MiB | A cut |

## What held

| Trial | Result |
|---|---|
| Six loads over HTTP, with one reader at 1 Mbit/s: 30,952 writes; 193 kills, pauses, cuts, joins and restarts; splits; 1,380 changes of members' secrets | 9,605 copies, 14,088 sorted pages and 61,813 watch events were checked against the writers' states. None was wrong. A planted loss of deletions was caught |
| 2,036 ttls in those loads | None was early, late or back again |
| Redis through splits and restarts: 76 scans, 159 locks, 1,227 rewrites of keys with ttls | All right |
| Watches by the command line and Node, while all founders left, and through restarts, cuts and sleep | News came within 21 s of service |
| Watches in Chromium, through kills and a restart of all peers | Within 23 s |
| Watches and cursors through a recovery; revoked cards | The cursor was reset once, and revoked watches ended `denied` |
| 30,000 keys expiring at once, across a restart; `Sorted` on 99,950 keys; `DeleteGroup` at 1 Mbit/s | All finished |

## Not reached

Wrong clocks, liars, lossy lines, slow lines between peers, upgrades, rekeys, real HTTPS and real phones. Of `mobile`, only `Changes` and `Get` ran.

## Leads

- After a client's address changed, news once took 30.2 s, and often over 20.
- Paging 2.4 MB at 2 Mbit/s took 30 to 37 s, three times what the line needs.
- Under transfers, a group's watch gave its own key up to 8 s late, since only last pages carry it.
- From reading: `Sorted` keeps no progress after an error, and may say `too_large` of a changing group just under its limit.
- From reading: accepting an arc's older state leaves cursors as wrong as in CL13.
