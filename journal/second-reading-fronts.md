# A second reading of the fronts' fixes

A model made this reading, and wrote none of the fixes. "Read" means that only the fix's own tests were run.

| Fix | Tried | Came of it |
|---|---|---|
| F2 | A mistyped predecessor. Files passed between d6ef6ac and this release, for `get`, `device` and `revoke` | [R86](bugs/R86-mistyped-predecessor.md), fixed. The files worked both ways |
| F15, F6 | 43 variants of an app file, 50 of a transaction and 24 of an export, on four real peers: encodings, line ends, stray text, wrong types | None was misread, and every refusal named its cause. One variant of the transaction did not run, for a fault in the trial's own quoting |
| F3, F17 | Restoring a list of 3,000 items, an empty list and a zero counter, twice. `--replace` with an empty file and a cut one | All came back, and both bad files were refused |
| L9, T14, F7 | Read: a list deleted and made again, one stored before rules 5, an intent that is run again, `LREM` of the last item. A client of d6ef6ac read a marked list | Nothing found |
| F1, X2, X6, R1 | Read: each error that halves a batch, a half-close, a stop with input unread, a doubt inside a batch | Nothing found. Only a write that changed nothing is tried again |
| F4, F8, F9, F10, F11, F12, F13, F14, F16, X3, X4 | Read | Nothing found |

## Changed tests

The naive model and `wholetest.Memory` learned the list's mark, and lost no check. The others changed only in names, or in passing a context. All are as strict.
`TestOneLongListIsReadAsFastAsManyKeys` and `TestAShortPipelineFromAStockClientIsAppliedOnce` still compare real times. Their margins are wide, and both passed on a heavily loaded machine.
