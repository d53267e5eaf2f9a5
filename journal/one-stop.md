# One stop of the ring, for rules 8

## The problem

Wide arcs, one beat and the signer's word change what voters sign, compute and send. Version 0.5 ran rules 6 and 7 from one body of code, with 37 branches in 24 files,
and three open bugs had a case that existed only because version 0.4 might be among the voters.

| Option | For | Against |
|---|---|---|
| Roll, a peer at a time | no stop | two live paths through agreement, `commit` and `courier`, and transactions between old and new arcs |
| Store the effects of pending blocks when a peer stops | no frozen copy | a peer that crashed needs the old release once more, and version 0.5 does not do it |
| **Stop once, and [close](one-set-of-rules.md) each cohort** | the mechanism exists, with its model and its game | 6,200 more frozen lines, and every app is rebuilt |

The first two were argued, not built.

## The frozen copy

`legacy/v7` is what `Execute`, `Check` and `Settled` reach, found with the type checker, less the coordinator's queue and the notes for watches. Its sizes are constants, as in [the first copy](frozen-rules.md), now `legacy/v5`.
One package for rules 3 to 7 would be smaller, but would have meant editing both into a shape that no release ever ran.

The first copy's random workload gained members, payments, loans by members, ttls, collections and withdrawals, drawn only from rules 6 on, so its nine digests stand. Nine more run rules 6, rules 7, and rules 4 to 7 in turn.
They were taken in 4fdf3b8f's tree, and cover 97% of the copy's statements. I expected some to differ, as four had last time. None did, and 3baa0ff9 gave the same three for rules 6.

`legacy.Check` refuses an entry with any field that those releases lacked. It clears the known fields and wants nothing left, so a new field needs no change there. My first version looked only at the entry, and the first new field went into `Signed`.

## What raising `LiveRules` would have broken

| Where | Why | Now |
|---|---|---|
| `NewCohort`, for who may coordinate; a commit's `Opening`; `inheritsNothing` | each asked `Closing`, and meant "before rules 6". Stored cohorts of rules 6 and 7 would have had other coordinators and other commits | each names rules 6 |
| A restarting voter asked every standby for blocks | it was for `Rules <= LiveRules`, which meant 6, and would have come back on for every arc | deleted |
| The store's format | version 0.5 would have opened an upgraded home, and voted among old peers. `closing.pml` refutes that | it is 4 |

The model needed no change, since an earlier release's own closing is one of its endings. The game `closing` now draws rules 3 to 7.

## What went, and what stayed

| Code | Verdict |
|---|---|
| Refusing clients of 0.1 to 0.3 in words; the sentence that was offered to their peers | went. Versions 0.4 and 0.5 say by themselves that they are too old, and this release names any old caller |
| `rules6`, `cannotRun`, unnumbered answers about checkpoints, the wait for an arc's rules before an invented id, the second file of the month, a recovery's allowance for silent standbys | went |
| The `.clocks` file, by which a command with a slow clock was not refused twice under rules 6 | went, with 190 lines. The rule in `commit/clock.go` that a jump in time ages a call could go too: the product's writes all have a new, dated or invented id now. It stays until the driver's tests, which use none of those, are ported |
| `checkNotes` | stayed. Only its comment is about rules 6: it is what refuses another payment's note |
| Raising the rules by an ordinary handoff | stayed. A later release could bring it back, since only upgraded voters run it. But a release that only mends bugs will want it, it is a few dozen lines, and `TestUpgrade` keeps it working. Its price is [FO3](bugs/FO3-dead-standbys-hold-the-rules-back.md) |

## Raising a ring's settings

Peers already went by the newest checkpoint's settings, and only the stewards' `sign` refused a change. Two things were missing.

A later checkpoint that had missed the raise would have lowered them again. So settings merge by their maximum, and cannot be lowered at all.

Each voter works out an ending from its own number of standbys. If a change of council misses the raise, f honest voters may have it for good, since their word is too little to spread it.

| A voter signs an ending with | Result in `models/settings.pml` |
|---|---|
| its own number of places | those f may refuse the others' endings, so with one liar no dead voter is replaced |
| any number from the charter's to its own | a lying coordinator drops the new standbys again |
| the number that the reports establish, as for rules | not built: it changes the reports, and `Decide` |
| **any number from those filled to its own** | holds. In a ring that was never raised, that is one number, as before |

The game `raised-seats` found nothing in 150 seeds. With the lower bound removed it finds the harm on seed 9, though at first only on seed 145, until its liars had a voter go before they proposed.
It does not find the first row's stall or a removed upper bound in 150 seeds, since its endings seldom have more candidates than places. `TestAnEndingMayHaveAnyPlacesFromThoseFilledToThoseAllowed` covers both bounds.

I had missed that eight of `node`'s tests made an arc split by a checkpoint that lowered `arc_peers`. Letting the newest change win, as for quotas, would have spared them, but would also let one command split every arc of a ring for good. They now narrow each peer's merged settings instead.

## On real processes

Each trial of [ringstress](../ringstress/README.md) began on 4fdf3b8f's programs, with 12 peers, 4 arcs and cohorts of 7, under 30 or 40 requests a second. They ran on four cores of a machine that other work had saturated, so no time is given.

| Trial | The stop | Calls recorded, before the beat | With it | Promises broken |
|---|---|--:|--:|--:|
| `stop` | SIGTERM; f voters and two apps stay on the old release for a minute | 20,224 | 13,139 | 0 |
| `atonce` | SIGKILL of all, as the first ends an epoch | 6,519 | 6,025 | 0 |
| `midway` | SIGKILL, a peer at a time, beginning in a handoff | | 6,636 | 0 |
| `laggards` | SIGKILL within about a second, while standbys and f voters are paused; those start first | 6,996 | 7,428 | 0 |

The second `stop` left out the crashes that follow. It also settled a write that the old command had left in doubt, and heard that command say that it is too old.
`midway -from 0.4` passed too, with 6,405 calls. The trials from versions 0.1 to 0.3, `upgrade` and `wideupgrade` were not run again. Those releases' fixtures were.

`v5-killed.zip` is the form that needs no old program: 4fdf3b8f's peers, killed in one process with eight transfers in flight.
