# Data that went back to a peer in `audit-budgets`

At 775d1b0, `no_bouncing` failed 13 of the 800 runs from seed 111001, each by 1% to 5% of the stored bytes. All runs here are simulated:

    go run ./cmd/ringlab sweep scenarios/audit-budgets.json --first 111001 --seeds 800

## Two causes

We replayed eight seeds with a log line for each copy begun, given up, released or deleted, beside the peer's budget.

| Cause | Seeds | Trace |
|---|---|---|
| A dip in the budget ends a copy, and the next rise begins it again | 111072, 111158, 111187, 111385, 110061 | A phone takes an arc nearer than its farthest whenever its present budget has room, since a dip should shed the farthest. But it had no seat yet, and a dip ended every copy without one. In 110061 one peer began the same arc at 21, 59 and 93 s |
| A member is displaced as a cut begins | 111074, 111384, 110113 | The handoff commits within a second of the cut, so the peer has seen no loss and does not linger. It is asked back 4 to 13 s later. In 111384 it was also using 65% of its budget, and lingering stopped at half |

## Options

| Option | Failed, from seed 111001 |
|---|---|
| None | 6 of 400, 13 of 800 |
| Every displaced peer with half its budget free lingers | 5 of 400 |
| The same, up to 80% of the budget | 5 of 400 |
| A dip does not end the copy of a nearer arc | 2 of 400, 5 of 800 |
| That, and lingering up to half | 1 of 400, 2 of 800; one is `cohort_changes` in 111700, which was not explained |
| That, and lingering up to 80% | 0 of 800 |
| **That, and a lingering arc gives way to one that wants the peer** | 0 of 800 |

The last is what peers run. Without its extra rule, a lingering peer could decline a seat for 2 minutes. The checker would not notice, since it takes that peer to have no room.

A dip still ends the copy of the farthest arc, and any copy if the peer has signed that it has no room or holds more than fits in the budget
under which it accepted. Until then a peer can hold more than its dipped budget, as it could had it been seated just before the dip.

Lingering is cheap, because nobody sends blocks to a peer without a place. It keeps the peer watching that cohort for 2 more minutes, which was not measured.

## Checks on fresh seeds

From seed 120001, `budgets`, `members` and `settle` failed none of 1,191 runs. The other sixteen audit scenarios failed one of 864: `thrift` 120017,
on `settles`, after 74 s. It fails with the same fingerprint without this change, and was not traced.

`storm` and `thrash` move the same bytes as before, and `restarts` 9.7 MB against 10.9 MB. None of them bounces any. `growth` was not run to its end.

## Wrong guesses

- The audit put 111072 and 111187 down to a place lost in a cut. Neither peer had a place: each was copying for one. That is why lingering alone gained so little.
- Deleting released copies looked like the cause, but in 111072, 111074, 111384 and 111385 the peer still had its copy. The checker counts every byte that a peer
  fetches while it is copying an arc back, which may include other arcs. So keeping spare copies longer was not tried.
- Nor was refusing an arc for a long dwell after giving it up. A peer that offers an arc and has room is owed its seat, so the offer would have to shrink too.
