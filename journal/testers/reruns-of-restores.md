# Testing restores that are run again or twice, at e4b10969

Unchanged programs ran as separate processes, with cohorts of 4. No confirmed write was lost, and no import that exited 0 left a wrong key. But among full holders, one more kind of stopped restore cannot be resumed.

## Finds

| Id | What happens | Promise | Repeats |
|---|---|---|---|
| FT1 | A restore of an app with members, which has over half of a full arc, is stopped while it writes the accounts back. 32 of 100 are left, and each rerun ends `full` | P156 | 2 of 2 |

It has a script, and 6bfa702f has it too. It passed with no signal, with a signal before the first account, and in a small app.
Its cause was read. Each run asks for twice the size of all records, and the first has deleted all other spare keys and traded a part of the rest.
A stop after the last account also has its rerun refused, with all accounts there.

## What held

| Trial | Result |
|---|---|
| 236 random imports, among full holders or under quotas, on 1 or 8 arcs. Many were signalled, run twice, or had another import before their rerun | 185 ended exact. 51 ended `full`, with no old key changed, though 32 had added keys |
| 20 imports with room, some stopped: members, and lists that are empty, end on a batch, or have items of 1 MiB | All exact |
| 7 restores of a large app among full holders, each stopped up to six times: collections, lists, values, dates | All exact. An eighth, with members, led to FT1 |
| FP4: 182 times, two or three runs at once among full holders, on 1 or 4 arcs, some with one signalled | 174 ended exact, and 6 were refused with no old key changed. 2 were left half done by a signal, and a rerun finished them. One more is a lead. Three runs at once left 6bfa702f stuck, 1 of 1 |
| FR1's case with `--overwrite` too, FR2's, CR21's and FS2's | Each passed |
| CL26: 900 sorted pages beside plain ones, while a lost app file and a new one wrote and deleted | No key was missing, and none was reported after its deletion |

## Not reached

19 voters, slow lines, outages during a restore, and overlapping restores of an app with members.

## Leads

- Two overlapping restores that traded some 500 values of 5 kB in a large app once ran for over 150 s, and were killed. Their app was not checked. Other such turns took 30 to 80 s on a busy machine, and one run alone about 45 s. Whether they would have ended is not known.
- FR1's cost, seen once: a killed `--overwrite` left 9 MB of padding in a quota of 20 MB. A corrected file was then refused, with advice that does not name the padding. An export took all 71 pads along.
- A client that knew a key's name before a lost app file wrote that key anew reports it twice in a sorted page: by its name, and as unreadable by its blinded name.
- An `--overwrite` that cannot fit can end `full` partly done. In each such trial it had only added keys.
