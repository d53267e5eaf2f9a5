# Trying to break the fixes of exports and imports

## Snapshots (T13, R91)

**No export was found that is not of one instant.** `TestAnExportIsOfOneInstantWhateverBefallsIt` runs the real export, and a reader of bare snapshots, against simulated peers: round trips of 80 to 120 ms, up to 8 arcs at first, 4 voters.
Five writers make lone puts, contended transfers, deletes, and edits of lists of 1,200 items. What is read must equal the replay of a prefix of each writer's writes, and those must fit one moment of real time.
Faults strike soon after a hold begins: late steps, a reader whose clock stops, power losses with lost and repeated messages, handoffs, splits, `recover`, clock leaps, loans, each kind of liar, and the change from rules 4.
In 140 runs, 3,446 of 3,686 reads succeeded, and all of those were right. The rest met a fault or the end of the run. The last export of each run, after the faults, always succeeded.

The search fails if a pin does not wait for intents, is released early, outlives a write that passed it, or keeps no items. The second and third passed its first version, which then got the bare reader and the stopped clock.
Not tried: `--accept-loss`, 19 voters, and a lie that is aimed at pins.

| Tried | Result |
|---|---|
| T13's original tests | All four still fail, since their map has no pins. On simulated peers the three ledgers pass. The search covers the app that deletes keys |
| Another app's 40 MiB of intents | [R221](bugs/R221-pin-beside-large-intents.md), fixed |
| Copies near the quota | [R222](bugs/R222-copies-make-writes-full.md), fixed |
| A read-only device | [R220](bugs/R220-read-only-exports.md), open |
| Repeated holds of 30 s | A limited device is denied. One that may write to the whole app stops its app's writes, which it could as well delete. Reads, other apps and the coordinator's term are untouched, and writes resume when its last hold ends |
| A dead reader on an idle ring, with a restart | The copy left the state within 105 minutes, and the files within 16 hours |
| 8, 256 and 1,024 simulated arcs | The slowest transfer took 0.7, 1.0 and 1.3 s. The snapshot took 2, 25 and 95 s, nearly all to find the arcs |
| Eight real peers of d6ef6ac, upgraded in steps under transfers | Until the last was upgraded the export exited 75 and said why. After that it conserved money. So did d6ef6ac's export, whenever it succeeded |
| `Client.View` | Only the export needs it, so it is now the internal package `snapshot` |

By reading only: the reader draws names until each arc has one, which would not end for an arc that a captured cohort had split 40 times.

## The others

| Fix | Tried |
|---|---|
| F3, F8, F17 | The original tests pass. F3's new test fails if the import does not wait |
| R110 | Its test fails without the bound. [R223](bugs/R223-unexpectedly-large-values.md) is left |
| R111 | Read, and its tests run |
| R112 | Read. Its test fails without the warning |

## Changed tests

| Change | Verdict |
|---|---|
| T13's tests moved to real peers | Sound, but they had lost the read-only case and real latency. Both are now tested |
| The race run skips the ledger of 50,000 | Sound: the same goroutines run there in the other tests of snapshots, and the ledger runs without the detector |
| F8's refuses snapshots; R91's also writes after the pin | As strict, and stricter. R91's fails without snapshots |
| F17's counts work | It would miss a quadratic parser that allocates nothing, but catches the bug's own cause |
| The browser's setup is shared | The same |
