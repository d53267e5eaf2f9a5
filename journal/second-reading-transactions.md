# Second reading: transactions and reads

A model made this reading, and wrote none of the fixes that it judges. It read each diff, and tried its suspicions as tests. Every bug below was first shown by a failing test.

## Fixes

| Fix | What was tried | What came of it |
|---|---|---|
| T1, P1, W2 | Both clocks stopping at each step of a resend. The search, on 3,000 seeds | Broken before the first attempt is dated: [R66](bugs/R66-both-clocks-stop.md). The argument that this has no fix holds only for a client that has never heard from the arc (R67, open) |
| T11, R60 | Arcs that leave a leap apart or in two steps. Floors across an upgrade. Two splits at an era's end | Broken in all three ways: [R63](bugs/R63-another-arcs-era.md). By reading, no pattern of leaps shortens a memory |
| Y7 | Read: a lying arc's time or era, in and out of the transaction | Holds. Each reading is kept by arc, and a memo outlasts the first attempt's date |
| W1 | Read: guessing a first attempt, a delete's too | Holds. Every writing op has a freshly sealed label |
| G7, P4 | One arc in a new era beside one whose leap has wholly settled | Holds, and is now a test. R62 stays open |
| T2 | Recalls between rules 4 and 5, and pooled with others' evidence | Broken: [R64](bugs/R64-recalls-in-a-block.md) |
| Y2, R61, T5 | Read: what else `Only` and `Pack` can change. Whether an honest arc can be a stranger | Only R64. The stricter admission is not tied to rules 5, but refuses nothing that honest peers and clients send |
| T4, T19 | A long cut on a busy arc | Backups never paused: [R65](bugs/R65-restless-backups.md) |
| T6, G6 | Small gets beside large ones, on the old code and the new. Long pages on rules 4 | Two new stops: [R68](bugs/R68-small-gets-behind-large.md), [R69](bugs/R69-exports-on-rules-4.md) |
| T10 | Read: marks in mixed cohorts | Holds. New voters refuse an old coordinator's round with a mark past an intent, until the block resolves it |
| T8 | Read: the recount through splits, an upgrade, and intents from rules 4 | Holds |
| T7, T17, T18, U4, L5 | Read for anything that rules 4 would compute differently | Nothing found. L5 changes only what a coordinator picks |

No real peer or client of the last release was run for this reading, beyond `internal/formats`. That each first fix has a test that fails without it rests on the marks that those tests had, and on the planted faults.

## Changed tests

| Test | Verdict |
|---|---|
| `TestANoDuringALeapInTimeStaysANo` | Had become weaker: the era refused the attempt, whether or not the floor was kept. It now also has an attempt that only the floor can refuse |
| The other two in `txn/settle_test.go` | As strict: one more refusal, then the same verdicts |
| `txn/model_test.go`, `txn/safety_test.go`, `txn/release_test.go` | As strict |
| `TestAMarkFromRules3NeverHolds` | Shows the fix only with the new client, which `client/mark_test.go` covers. Clients of the last release are still misled on rules 3 |
| `commit/driver_test.go` | As strict, and stricter for a clock that is two days slow |
| `TestScansOfAnEmptyAppDoNotStopAnotherApp` | The same load. It bounds the bytes read where the first bounded real time, and adds gets. Sound |
| `client/large_intent_test.go`, `client/receipt_test.go`, the renamed ones | As strict |
| Planted faults | As strict. One no longer matched `txn/block.go`, and does again. Two were added |
