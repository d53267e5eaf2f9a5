# Testing kept padding, a recovery's restarts and page sizes, at 1dea3bb4

Unchanged programs ran as separate processes, with cohorts of 4. No confirmed write was lost, and no key was read wrongly. But among full holders, two kinds of stopped restore cannot be resumed.

## Finds

Each has a script, and its control passed.

| Id | What happens | Promise | Repeats |
|---|---|---|---|
| FR1 | After a restore has stopped, a plain import of one unrelated key deletes its padding without a word, even if it exits 4. Other apps take the room, and each rerun ends `full` with a list cut short | P156, P154 | 2 of 2 |
| FR2 | A restore is stopped while it writes a new long list, in an app that has over half of a full arc. Its padding stays, but each rerun ends `full`, with old keys deleted and the list half written | P156 | 2 of 2 |

FR1 came with 71c50517: a build from before it kept the padding, and the rerun finished. The last scan deletes any padding, whichever file it was held for.
FR2's cause was read. Each step gives up more room than the list grows by, and the rerun asks for the whole list's room again.

## What held

| Trial | Result |
|---|---|
| 56 random imports with `--replace` or `--overwrite`, on 8 arcs under quotas, each signalled up to six times | 52 ended exact, with no padding. Three were refused and changed nothing. One is a lead |
| 21 other restores that were stopped half way among full holders: lists and values, in small and large apps | Each rerun ended exact |
| FO1: all disks went back, and all peers were killed and restarted after each step of the recovery | It served only once the recovery was published |
| The same disks then went back to snapshots from between the signatures | The arc refused for the 25 s that were watched |
| All rebooted between the signatures, and one stayed dead | The arc waited, as FO1 says, and served after an accepted outage |
| CL22: a watch and a caller of `Changes` on a line of 1 Mbit/s, for 110 s each | Both advanced. Pages that grew too large cost timeouts, as CL22 says. Beside the watch, 8 of 48 gets failed; before the change, 144 of 151. Each ran once, on a busy machine |

## Not reached

FQ3 and CL20 were only read. No trial aimed at OP29's margin of 2 kB. Apps with members, full holders in several arcs, and 19 voters.

## Leads

These are from reading, but for the first.

- One `--overwrite` that could not fit its quota was let in, and ended `full` partly done. It probably replaced no key, so that no check applied. That was not confirmed.
- FR2 should also meet members' records, for which each run asks for twice their size anew.
- FR1 should also follow from `--overwrite` of another file, or from an import while the restore still runs.
- An export that carries padding makes it the file's own keys, so an import of that file keeps it.
- `ringcohort changes` asks for the largest page, ends at the first error, and has no limit to set. On a slow line it may never advance without a longer `--timeout`, as in CL14.
- After FO1's restart, a waiting voter's warning says that an accepted outage is not for an arc whose disks went back. There it was the remedy.
