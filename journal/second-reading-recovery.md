# A second reading of the fixes to recovery, and to disks

This reading is model-made, by a reader that wrote none of these fixes. It found five bugs, R43 to R47, and fixed them.

## Recovery

| Fix | Tried | Outcome |
|---|---|---|
| H3, H2 (K18) | Read every way into a replica; their tests on three more seeds | Hold |
| K4 | Read for replayed cues, and for marks that outlive a loss; its simulated test on three more seeds | Holds |
| W3 | Its simulated tests on three more seeds; lost voters that return while the draft goes round | The last signature threw their writes away: [R43](bugs/R43-overtaken-recovery.md) |
| K6 | An unpublished recovery whose old cohort comes back | The same loss: R43 |
| K14 | A minority that runs on behind a cut; sleepers that wake for two seconds | Both served an old value: [R44](bugs/R44-minority-vouches-for-itself.md), [R45](bugs/R45-stamp-on-waking.md) |
| K13 | Read only | Nothing found |
| R41 | Whether it can leave no plan, or let a liar choose one within the bound; its test with the rule taken out | Holds, and the test fails without it |
| R42 | Its test on three more seeds | Holds |
| R40 | Waiting 12 hours before accepting loss | [Does not close it](bugs/R40-replaced-while-running.md) |
| Mixed releases | Real peers on d6ef6ac's data, two survivors of each release, recovered by a steward of each | Both kept the value, and served clients of both. Returning voters of both copied the new state. Not run with `--accept-loss` |

### Can a lapse stop an arc that was never out?

| Case | Outcome |
|---|---|
| An idle arc of phones that sleep 13 hours in turn, one voter dead | Serves: `TestAnIdleArcOfPhonesThatSleepInTurnNeverLapses` |
| A liar, and every clock stepped by a day | `TestNoLiarHarmsCopies` passes |
| d6ef6ac's `dev` ring started a week later, and again a week after that | Ready in under a second each time |
| ringstress `ages`, `oldcheckpoint` | Pass |
| ringstress `lateclocks` | No promise broken. The trial failed, since the checker missed one fault that it had planted in its own record |
| ringstress `eons`, `oversleep` | Not run |
| Off Linux, most voters' clocks stepped by 12 hours, with one member away | By reading, it does stop. A checkpoint ends that |

With one member gone after a long outage, real peers refused and warned. The warning did not say whom to start, was in no log, and did not say that a
checkpoint must be signed within 12 hours of its draft. Now it does. The command that it advises then hung under the test's clock ([R46](bugs/R46-survey-by-the-wall-clock.md)), and that run was not repeated.
So a checkpoint is shown to end the wait only in the simulator, and on real peers only to reach the holders of an arc that is out.

### Changed tests

| Test | Verdict |
|---|---|
| K14's | Stricter: a warning no longer passes, and the outage is shorter |
| H3's | Stricter |
| `TestPlans`, `TestOneSilentArcHoldsUpNoRevocation` | Only added to |
| H2's, K18's, K4's, K13's, W3's, K6's | The same, under new names |

## Disks

These were read, and not run, but for K20.

| Fix | Outcome |
|---|---|
| K20 | Erased the last copies of an arc: [R47](bugs/R47-last-copy-erased.md) |
| F5 | The fence covers every write but the mark's, where a late one can only make the next store more careful. `Status` could park for good if the store fails during that very call while a file awaits deletion. Left as it is |
| K19, K22, P3, X5 | Nothing found. A `data.synced` that can never be read now stops every start, until it is deleted |
