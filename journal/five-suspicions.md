# Five suspicions of the testers

None proved false.

| Suspicion | What was tried | Result |
|---|---|---|
| A recovery through a sleeper rolls back a healthy half | With peers at their old addresses the sleeper learns of the split first, and `recover` refuses. With new addresses it does not | [R370](bugs/R370-recovery-from-a-sleeper.md) |
| Two recoveries that accept loss both serve | A cut in the simulator, and each side in turn on real peers | [R371](bugs/R371-rivals-both-serve.md) |
| A resend gets `invalid` while a revocation spreads | Three clients, of which one has heard | [R372](bugs/R372-resend-before-the-revocation.md) |
| A plain import extends a list | An older list and a shortened one, of one batch each | [R373](bugs/R373-import-extends-a-list.md) |
| `recover` finds no holder beside learners | Every member killed while a newcomer follows | [R374](bugs/R374-only-learners-left.md), open |
