# A review of collections, busy arcs and watches

Someone who wrote none of these tried to break them, and tested what [the first review](review-of-bridges-and-seats.md) had only read.
The method was to ask of each shortcut what the long way had also been doing, and to turn each doubt into a test.

## Findings

| | What | Now |
|---|---|---|
| [R980](bugs/R980-a-remembered-cohort-hid-checkpoints.md) | A client with cohorts on disk never heard of the checkpoint that retired them, so leaked keys could answer every later run | fixed |
| [R981](bugs/R981-a-busy-capped-list-could-not-be-read.md) | A busy capped list of several pages could not be read whole, watched or exported live | fixed |
| [R982](bugs/R982-a-middle-page-showed-trimmed-entries.md) | A middle page showed entries whose trim had been acknowledged | fixed |
| [R983](bugs/R983-a-boasting-heir-keeps-a-busy-arc.md) | One voter that boasts of its uplink can keep a busy arc. It could at f3b3159 too, and now costs more | open |

For R980, asking the seeds without waiting for them was rejected: a short run would end, with its wrong answer, before they replied.
For R981, pages that overlap by one item would need no new mark, but two items of 1 MiB do not fit a page.

## Searches

The first three fail if the rule that they guard is taken out.

| Test | Tries | Size |
|---|---|---|
| `TestNoMixOfIntentsTrimsExpiriesPinsAndSplitsLosesAnItem` | a collection or capped list against a plain slice, with intents that commit or abort in any order, deletes, ttls, pins and splits | 600 histories of 300 steps |
| `TestEverySharedGetHasWhatWasSavedBeforeItBegan` | a far reader on a lossy link, a near writer, and a failover | 3,000 gets |
| `TestReplayedProposalsKeepNoDeadCoordinatorInItsRole` | a helper that repeats a dead coordinator's signed proposals to all | one history |
| `TestAWatchShowsOnlyStatesThatItsListHadAndKeepsUpWithACap` | a watch's copy of a list, under caps, removals and large items | one history |
| `TestAnArcServesAndBecomesWholeWhateverItsSeatedCopiersDo` | 3 to 6 seated copiers that never say they are ready, never vote, stall, freeze, keep restarting, or are wiped or restored, before or after voting | 35 histories: every write is served, and 19 honest voters can vote within 6 minutes |
| `TestNoStaleOrDamagedFolderCostsARunItsAnswer` | any earlier run's cohorts, cut, changed, renamed or swapped, while the ring splits. Every receipt must verify | 400 folders |
| `TestARunThatRemembersABridgeToTheLosingRecoveryFindsTheWinner`, `TestAnInventedCohortThatIsRememberedAndSilentHoldsUpNoLaterRun` | a bridge over a rival's split, and one that leaked keys signed | one history each |

On local processes, about 55 bad or extreme requests through the command line and HTTP each got a clear error or the right answer. Collections, empty and expiring ones too, came through an export and import unchanged.
519 random steps on lists of several pages matched a real Redis, but for three that met the stated limit of `LTRIM`.

The changes to the pacemaker for busy hosts were taken back before this review. In one simulated arc on 10 Mbit/s uplinks, on three seeds, a coordinator's death cost:

| | f3b3159 | Now |
|---|---|---|
| The slowest write, at 2 a second | 995 ms | 995 ms |
| Writes that failed, of 400 at 50 a second | 164 to 215 | 0 to 4 |

Only read: the peers' table of watches, the change to waiting votes for R641, the fixes of R940, R941, R943, R945, R948 and R970, and the streamed and resumed drafts of checkpoints. Parity and the fixes to relays were not reviewed.

## Old tests that were changed

| Change | Verdict |
|---|---|
| R641's mark taken off; planted rules' new text; liars that also know `Forward`; a search of clocks with a second mode; drafts with packed proofs | as strict |
| The checker's orders, and its joint search, leave collections out | as strict for every older kind of key. `complete_collections` judges those |
| Redis's random commands draw another sequence, with twice the steps; a waiting receiver's limit is halved | stricter |
| The long pages run in an arc with no index | as strict: only there can a page still read another app |
| The standby loses its key after the index is built | as strict: the scrub must find it |
| A certified block that was never sent fails the game, and does not panic | as strict |
| Two tests of a full disk get 16 MB back after their check that writes do not wait | weaker: they no longer drain on the full disk. R948's two tests cover that cause directly, so they were left |
| The planted collection's gets pause for 7 s | a changed workload, for a new plant that needs a long page. The older plants are still caught |
| A capped append must change the mark only for a cursor that it passes | follows R981, whose tests check both sides |
| `TestSave` stalls an arc only at the app's own write | as strict. It had failed once in four runs here, waiting for its last handoff |
