# Q8: no test reached the rules for a block that ends an epoch, or several other guards

**Showed.** Coverage of the protocol's tests never reached these refusals, so a change could have broken one unseen. Each guard was right.

**Cause.** No liar makes these moves, and `internal/lab/planted` removed none of these guards.

**Fix.** Each now has a direct test, with no real time or network. `internal/lab/planted/guards_test.go` makes 32 removals, one at a time, and requires the guard's test to fail. The product is unchanged.

| Guards | Tests, under `internal/` |
|---|---|
| An ending has no entries, has approved members, covers the arc, and splits only when it can. It cannot choose the next first coordinator, older rules, a malformed cohort, or the next height, time, size, epoch, generation or predecessor | `replica/ending_test.go` |
| The size of an entry or a chore, an unknown step, only a vote is signed, evidence with no commit or result, a query's keys lie in the arc | `txn/admit_test.go` |
| A receipt whose certificate commits nothing; only a peer is heard by the courier | `courier/receive_test.go` |
| Released data is kept until a true commit of a cohort without the peer; only a peer sends a shortcut | `node/guards_test.go` |
| The sender's seat, for an abridged message and for a shortage | `replica/messages_test.go`, `placement/shortage_test.go` |

**Cost.** Five more builds of test programs in `internal/lab/planted`, which took 19 s together on a busy machine.

**Left.** No listed guard is without a test, but:

- The tests call the handlers directly. The searching liar still does not change the fields of `Block.Next`.
- `confirmRelease`'s check that the cohort lacks this peer has a test and no planted removal, because its text occurs twice in the file. Taken out by hand, it fails the test.
- Three clauses beside the listed guards have no case of their own: `halves[0].Valid()` in `successors`, which `txn.Split` backs with its own limit on depth, and the kind and the empty value of a chore's op.
- Coverage was not measured again, so guards added since the list was made may lack tests.
