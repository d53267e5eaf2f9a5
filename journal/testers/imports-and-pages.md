# Testing imports and pages, at 7fc31dcb and d1757760

Unchanged programs ran as separate processes, with four voters, in one arc and in four. No read was wrong. An import that ran alone and to its end never removed anything and then failed. But one that is interrupted, or has a twin, can leave data removed and be refused from then on.

## Finds

Each has a script, and its control passed.

| Id | What happens | Promise | Repeats |
|---|---|---|---|
| FP1 | Among full holders, Ctrl-C or a timeout makes a restore delete the padding that stood for removed data. Another app takes the room, and every rerun is `full`. It left 100 of 2,500 items, or none of 30 accounts. The app had no quota | P156 | 5 of 5, and once with `--overwrite` after a kill |
| FP2 | `--overwrite` meets an outage of 15 s, or a kill, while it pads. It says that nothing was imported, and 8 MB of padding stay. Every rerun is refused for that padding | P156 | 3 of 3 |
| FP3 | A gateway hears one answer a minute late. Its next write under an app's own id gets 504, in a healthy ring with right clocks. The retry is served | P14 | 8 of 8 after a pause, 1 of 4 after an outage |
| FP4 | Among full holders, one `--replace` is started twice within a second. Both end `full` with a list removed, and a third is refused | Backups, Room | 2 of 4 rings |
| FP5 | `--overwrite` of one group pads all of the free quota, so a running app is told `full` for a moment | None: the manual has the app stopped | 3 of 3 |

FP2, FP3 and FP5 are regressions: b906154d passes their scripts. FP1 does not show if `--replace` is killed outright, since the padding then stays. FP4's cause was only read.

## What held

| Trial | Result |
|---|---|
| 236 imports of random files into full holders, beside an app that kept writing; some had values of 1 MiB and long names | 185 ended exact. 51 were refused, and had replaced and deleted nothing |
| About 200 imports near quotas, most of them interrupted, killed or run twice | Every `--replace` left the app exact or was refused, but one: see the leads. Some files for `--overwrite` did not fit, and only added keys |
| An app with 30 accounts restored among full holders, with and without a kill, in one arc and in four | Exact |
| The scripts of OP29 and OP31 | Both pass |
| Writes under an app's own ids, after a minute of idleness, of paused peers and of dead peers | All 36 were served |
| 12,470 sorted pages against the writer's history, while coordinators were paused and killed. Groups had 1 to 300 keys that came and went, their own key, or large values | Each was of one instant within its call |

## Not reached

CL20, CL22 and CL23 were only read. Slow lines, wrong clocks, 19 voters, a split under an import, and a disk that is full rather than a capacity. Exports ran beside padding that was left, and took it along, but not beside a running import.

## Leads

- Twin imports near a quota, in four arcs, took up to 27 s where b906154d took 3 s. On a busy machine one pair had not ended after 150 s. Twelve more pairs all ended. They may be competing for loans.
- One of two twin imports often exits 4 though the app is exact, and names the other's padding.
- A retry just after `full` can get one 504, "found no room while this one ran", though the first call had ended. So it can at b906154d.
- By reading, CL23's `instanceof Promise` misses a promise of another realm, such as a frame's, and a class with a `then` method. Their guards would still be dropped.
