# An order for adds that return no balance

Two gaps had one cause. An add in escrow returns no balance or version. So on `home-bigapp` (ec1a25e's network, seed 1) the search for a
linearization gave up on five accounts, and the check of serializability, which went by versions, judged 7,496 of 44,931 transactions.
Asking both arcs at once, which the next schedules do nearly always, would have left it almost none.

## Was a wrong answer hiding?

No. Each of the 21,760 accounts has an order that gives every answer, and the model replays it. The five were not the hottest but the 19th to the 28th:
with about seven adds a second a balance allows few sets of adds, yet still more than one, and a wrong choice shows only much later.
Accounts 0 to 3 have so many ways to be right that any search finds one.

## Options

| Option | Result on that record |
|---|---|
| Depth first, going back at random when stalled (as released) | 5 accounts undecided |
| Local search for one key: give each request an instant, and move instants until no stretch between two known balances is wrong | 43 of the 45 busiest at the first attempt, most in under 0.1 s; the rest on later attempts |
| The same for all keys at once | 24 stretches still wrong after 2.5 million moves, and falling no further |
| With a growing penalty on stretches that stay wrong | 36 to 75: worse |
| Keys taken in from the least busy, whose stretches count for more | 28 to 108 |
| **That, and a key that cannot be put right is left out, with every move undone** | 80 to 88% of the transactions covered, in 17 to 60 s. Temperatures of 0.15 and below left keys undecided |
| That, and pushing the other key's reads aside when a transfer moves | no gain |
| That, and placing an unanswered transfer early | no gain |

Small keys then failed another way: on one seed of 300, an outage left 15 transfers among four accounts unanswered, and only one set of them fitted all four balances.
Hotter attempts find such a set in milliseconds, so attempts now take five temperatures in turn, and a history that would be undecided gets a hundred times as many.

A key by itself decides `linearizable`, so the retreats are gone. The order is only a proposal: the verdict comes from replaying it.

Not built: using the height in each receipt as a first guess. It would probably close the gap, but ties the checker to how versions are made, is only an upper
bound for a vote that was repeated, and says nothing of the unanswered. Nor distinct amounts: 64 bits tell only some dozens of open adds apart, and it would change the scenarios.

## Coverage

With packets, windows and queues in the simulator, seed 1:

| Scenario | Transactions judged | Skipped |
|---|--:|--:|
| `home-storm` | 10,180 | 0 |
| `home-hot` | 3,439 | 0 |
| `home-ledger` | 10,174 | 101 |
| `home-bigapp` | 32,251 | 12 |

A key that is left out, and has under 100 requests, fails the run unless a full search orders it. For a busier one that would fail sound runs, so it lowers
the coverage instead. That is the check's weak spot: half a transfer on such an account is caught only if a balance, a sum or an audit shows it.

## Wrong guesses

- That errors would wander until they met and cancelled. They stop at a read that overlaps few adds, and stay there.
- That the work was in running the model. It was in following pointers: a move took 70 µs until a lane kept instants and amounts side by side, and then 8.
