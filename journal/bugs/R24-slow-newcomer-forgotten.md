# R24: a slow newcomer lost its turn, and dropped its copy

**How it showed.** Of 120 runs of random joins, departures and restarts, at least 20 ended with a nearer newcomer that had no place. Either it had dropped its copy,
or some voters went on inviting it and reporting for ever. Those runs had an arc that seemed about to split after each change, which made it common.

**Cause.** Outside a window, a voter invites no candidate that says it is behind, since that may mean [it has dropped the arc](Q2-budgets-bounce.md). A copier says the same.
The voter told them apart by remembering that it had invited the copier. It forgot that whenever it wanted no stranger for a moment, and a voter that came later never knew.

**Fix.** The memory outlasts such a pause. A voter asks again when another tells it of the peer, and takes one that is ready, which needs no copy.

**Tests.** `TestASlowNewcomerStaysInvitedWhileNoStrangerIsWanted`, `TestASlowNewcomerGetsItsPlaceFromVotersThatCameLater` and `placement/mixed_churn_test.go`.

**Left.** If f or fewer of the voters that invited it remain, the copier still gives up after 2 minutes, and is invited again at the next churn.
