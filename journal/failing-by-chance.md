# Tests that failed by chance, and the old bugs' scripts on this code

CI failed once in a test that runs in real time, and nobody had run the old bugs' scripts or `ringstress` since carriers, entries and values apart. All of this ran on three cores of a busy machine, several things at a time.

## Looking for failures by chance

| Way | Cost | Found |
|---|---|---|
| The failed test's steps in the simulator, with random gaps, on 600 seeds | 80 s of CPU | [SY1](bugs/SY1-one-guide-could-vouch-for-nobody.md), in the product: 82 seeds. In real time it showed in 2 runs of 32 |
| Rings of 4 to 7 through four everyday faults each, on 4,000 seeds | 7 minutes of CPU | nothing. A new client's write took at most 5 s, and the seats 35 s. `TestSmallRingsGetOverEverydayFaults` keeps it |
| Reading the tests that compare times | | nothing: the tight ones run on a fake clock |
| Each real test in a process of its own, in random order, again and again | about 3,800 runs | the three below |

| Test | Failed | Cause | Now |
|---|---|---|---|
| `TestSave` | 3 of 56 | [it stalled the wrong half](bugs/CK8-a-fixtures-handoff-came-late.md) | 60 of 60 pass |
| `TestARevocationNeedsAnswersOnlyFromTheArcsThatCouldSeatThePeer` | its one run under the race detector | 256 made-up arcs share one loop and 3 s of patience | CI gives it free cores |
| The page's "two tabs edit offline" | 1 of 8 | its set-up needs a tab to die between a write and its answer, and one pass over the steps did that only 0 to 2 times | it makes up to six passes |

Most real tests wait far more than they compute, so a dozen copies can share three cores. Their limit is the disk, at 450 MB a ring.

## The old bugs' scripts

The 112 scripts that showed bugs in version 0.4 ran once, on 1671ac6c, which lacks reservations, officers, tills and the changes to links that came with them. Version 0.5 passed 107. **None shows a regression.**

| Scripts | Result |
|---|---|
| 102 | right |
| CL3, CL5, V29 | right, once their web server also serves files with a hyphen in the name |
| DK1 | right, once it damages the blob files. It had damaged a table that no get needs now |
| KN17 | right in 16 of 20 runs. In the three others that were looked into, the peer had logged its exit at 20 s, and only the thread that `strace` was holding was left |
| ST8, KN15 | show their open bugs, as before |
| KN11, KN18 | no result, as before. `overtaken` and `missedrecovery` in `ringstress` have their steps |
| KN16 | no result: it needs peers to be seated before they have copied, which is gone |

The scripts of V40 to V47 ran three times each, and passed but for one run of V40. There the payment was not made at all. In 18 more runs that logged its reply, one did the same:
the gateway was killed between a reply and erasing its note, so its successor took the app's own repeat for a library's resend, and answered `OUTCOME_UNKNOWN`. The script does not read that reply. Nothing applied twice, and nothing confirmed was lost.
That is the safe side of a race which cannot be closed, since a reply and its note cannot go in one step. Erasing the note first would let a crash apply a resend twice. A script whose app reads that reply, and then reads and repeats as the manual says, passed 6 runs of 6.
A removed member's name was refused, and a page's retry loop froze nothing, three times each.

They all ran again on d4780a3b, one change of the pacemaker before the release's product, with those set-ups mended. 108 were right, one of them on a rerun since its build had failed.
KN18 is right once it expects exit 75, and KN11 then shows its open bug, as ST8 and KN15 do. KN16 still gives no result. DK1 must damage every blob file, since the largest may be one that no get needs.
Earlier that day V41, V42 and V45 to V47 passed three times each, as did the runs of stock Redis libraries. V40 passed two of three as it is written.

## Trials

| Trial | Result |
|---|---|
| `helpers`, `uplinks`, `restores`, `copiedhomes` | passed, unchanged |
| `rejoin`, `halted`, `former`, `witness`, `tworecoveries`, `overtaken`, `missedrecovery` | passed, after the fix of [CR20](bugs/CR20-a-generation-starts-twice.md) |
| `trips` | a first read took 4.1 round trips, where 3 are promised. An entry waited by the pace of its own rare lookups, which had been eight times quicker. It passes now that an entry goes by its own fetches |
| `newuplinks` | every write was saved, with a p99 of 176 ms, but the role did not reach the one fast uplink in two minutes. It passed on later code, and the failure was not traced |

The other trials were not run, for want of cores.
