# A second look at the fixes for old disks and retired keys

All runs are simulated, but for the one with the second release's code.

| Fix | Tried | Result |
|---|---|---|
| [R32](bugs/R32-backups-of-an-earlier-epoch.md), [R33](bugs/R33-captured-half-halts-a-voter.md) | A rival that is shorter than the holder's last term | Lost writes: [R240](bugs/R240-a-shorter-rival.md) |
| | Liars that plead ignorance, with slow honest voters | Lost writes: [R241](bugs/R241-quick-liars-erase-the-past.md) |
| | A crash after a fork's halt | Lost writes: [R242](bugs/R242-fork-forgotten-in-a-crash.md) |
| | A recovery from a holder that still disputes the arc | A stop: [R244](bugs/R244-recovery-forgotten.md) |
| | A voter and a standby that dispute the arc for 52 hours, through scrubs, purges and a restart | They keep their data |
| | A newcomer that takes 2,000 milestones at 80 kbit/s | Each voter sends them twice at most |
| | Whether the reach counts terms' numbers | It counts terms with blocks: 20 failovers of 19 voters gave term 419, and 42 milestones |
| | A spare | By reading only: it is no holder, and is replaced unasked |
| [R102](bugs/R102-newcomers-give-up-their-seats.md) | The search of outages in handoffs: 24 seeds with 19 voters, and 120 in which a power loss wipes up to f newcomers | No stop, no lost write, no holder left waiting or warning of two histories |
| [R14](bugs/R14-voter-that-missed-its-seat.md) | Sleepers of four-voter cohorts, 2 to 13 handoffs behind | 7 of 60 stayed behind: [R243](bugs/R243-sleepers-that-cannot-trace.md) |
| | The second release's verifier, on paths of 1, 30, 60 and 90 days | It accepts all four, of which the third has 1.98 MB. Each path that it passes on is refused by today's rule, and accepted by a receipt's. No whole peer or client of that release was run |

Each of R14, R32, [R101](bugs/R101-forgotten-commit.md) and both halves of R102 was taken out in turn, and its own tests failed.

## The tests that those fixes changed

| Test | Verdict |
|---|---|
| `restored_handoff_test.go` crashes its voter | Stricter |
| `TestEachHalfOfASplitCountsItsOwnHolders` lets `AncestryAnswer` through | As strict: it comes only from the same tellers, and carries no block |
| `TestLostWritesVoidWhatAPeerKnewOfArcsThatItGaveUp` lets pings through | As strict: only its set-up changed |
| The liars' `forge` countersigns | Needed, or forgeries would fail for a reason that real forgers can avoid |
| R14's test and the benchmarks use rules 5 | Right for the fix, which leaves older rules as they were |
