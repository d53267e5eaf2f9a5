# Review of changed tests, a fifth time

The reviewer wrote none of them. Verdicts come from reading, unless marked "ran". Nothing was run under the race detector, and `.ci/run` was not run whole. No test is weaker.

## `.ci/run`, for [CK6](../bugs/CK6-the-race-run-queued-its-peers-on-one-lock.md)

| Question | Verdict |
|---|---|
| Does every test still run without the detector? | Yes. Those steps are unchanged, and `timed` grows only after them |
| And with it? | Yes. The wide step now skips seven tests, and all seven are in the four packages of the new step. `lab/real` skips none, and the same four are left out as before. Their limits are unchanged, but the seven meet less load |
| Does the copy of Pebble hide a leak? | No. It differs in three lines (ran), which only keep and print stacks. Open iterators are still counted, and closing still fails with "leaked iterators" |
| Does it hide a data race? | No. It drops a lock, and so orders fewer accesses. Pebble's other checks for race builds stay, and every module keeps its version (ran) |
| Does `clear_shadow_mmap_threshold`? | No, by ThreadSanitizer's source. The detector then sets its record of a whole buffer, where it set the ends and blanked the middle. It may use more memory, which was not measured |
| Can it fail on a new machine? | No way was found. With an empty module cache `go list -m` gives no folder, but `go vet` has fetched Pebble by then. From an empty cache, with `go list -deps` in place of `go vet`, the copy was writable, the race build's packages resolved to it, and the checkout was unchanged (ran) |
| Is CK6's file true to the script? | Yes, but for two small things. It leaves out the change to `ring_test.go`, below. And if the edit matches nothing, the run is not "only slower": the timeouts may return, and nothing says why. Its measurements were not repeated |

Two things could lapse unseen. Nothing checks that the edit of Pebble matched. And a test that joins `timed` from another package of the wide step would leave the race run, unless its package is added to the new step.
The author has since mended both, and CK6's file.

## From 6bfa702f to 1f821b91

| Change | Verdict |
|---|---|
| `terminal.command` in `cmd/ringcohort/ring_test.go` | As strict. It passes `GORACE` on to the programs that it starts, and CI sets only the threshold |
| `TestARestoreThatAnotherOvertakesLosesNoRoom`, made lighter | As strict about FP4, and it no longer excuses a refusal. Its lists are shorter, but not so that it would pass: the old form passes too (ran). Both forms fail if ties do not go by name, or if a newer list is traded (ran) |
| `TestOnlyAFinishedImportOfItsFileOrAReplaceDeletesPadding`, made lighter | As strict, with the same four cases. The old form passes too, and both fail without either of FR1's two rules (ran) |
| `inTests` in `manual/bugs_test.go` | As strict. It also reads TypeScript's tests, whose mark wants a failed assertion, as Go's wants a failed test |
| Marks removed for FR1, FR2, FS2, FP3 and FP4 | Stricter, with the same bodies. FP3 and FP4 stay open, and each has a new marked test. FP4's unmarked test fails if an import does not begin again (ran) |

All else only adds tests. No checker changed, and of ringstress only its README.

## Five files of `internal/lab/check`, since 3baa0ff9

| File | Verdict |
|---|---|
| `expiry_test.go` | Stricter. It only gains `TestKeysExpire` |
| `history_test.go` | Stricter. A refusal that is late on a stalled machine is now undecided, which fails a run. It was unchecked |
| `hot_test.go` | Stricter. R1640's mark is gone, with the same record and the same single attempt. A new test wants a busy account decided either way |
| `recovered_test.go` | Stricter. It gains a tale that must be broken |
| `world_test.go` | Stricter. The four tales of `TestCohortFinal` now judge `settles`, and the one that held must be broken. So must a bar before its peer's first lie |
