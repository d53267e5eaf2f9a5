# R664: a peer crashed under `ulimit -v`

**Open.** The program can die under a `ulimit -v` of less than 2.3 GB.

**In full.** Under a `ulimit -v` below 1 GiB, or from about 1.15 to 1.4 GiB, the program can die at its start or under load. Allow it 2.3 GB, or set no such limit.

**Concerns** volunteers.

**Showed.** Built with cgo, as `go install` builds it, a peer died at once under `ulimit -v 1048576`.

**Causes.** glibc gives threads arenas of 64 MiB and stacks of 8 MiB. And the budget counted the whole limit, though Go reserves 0.7 GB of it, or 1.2 GB where it can.

**Fix.** Under such a limit the process has one arena and stacks of 256 KiB, and its budget counts only addresses that are not yet reserved. With under 256 MiB left, a peer warns.

Each row is a peer on 32 cores that copied 300 MB, and then took 48 writers of 1 MB values. Each was run once.

| Limit | Change | Result |
|---|---|---|
| `-v` 1 GiB | none | cannot make its threads |
| | one arena and small stacks | copies, and then runs out of memory |
| | and the budget | lives, in 226 MB resident; also without cgo |
| `-v` 1.5 GiB; `-v` 2 GiB with `-n 1024`; `-d 400000`; `GOMEMLIMIT=200MiB` | all | lives |
| `-v 950000` | all | copies, and then runs out of memory |

A control group's limit was not tried. It counts only resident memory, as installed memory does.

**Test.** `TestAPeerCopiesItsArcsUnderEachLimitThatTheManualNames`.

**Still open.** Go takes its reserve before any of the program runs, so it cannot even refuse to start. `TestTheProgramStartsUnderEveryLimitOnAddressesAboveAGigabyte`, marked, first fails at 1,184 MiB. A fix needs a change to Go's runtime, or a launcher.
