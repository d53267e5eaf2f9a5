# S15: a peer that had shed its last arc never offered again

**How it showed.** Eight small peers gave up a 6 MB arc, which then shrank to 9 kB. They never held it again, and it stopped with 12 voters.

**Cause.** A peer learned the size of the data only from arcs that it held.

**Fix.** One that holds none asks a neighbour each minute, and believes the median of five answers. It offers again once a whole arc fits the budget that it was short of, so this covers splits too.

**Test.** `simring/shed_test.go`.

**Cost.** Two new messages, a few bytes a minute. Older peers do not answer.

**Rejected.** Offering blindly after an hour. That is slow, and a budget that swings would take the arc back each hour.
