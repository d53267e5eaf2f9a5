# FK1: newcomers that lagged kept a dead voter seated

**Found by** a tester of [CR11](CR11-ready-though-minutes-behind.md)'s fix, on real peers. No release had it.

**Showed.** One fast and three slow peers joined four founders during a burst, and a founder died. After 101 s it still had its seat, and a second death stopped the arc.

**Cause.** The slow three were still ready, so they were among the next voters. The roll call then refused the whole change, and no smaller one was tried.

**Fix.** A peer for which a roll call has waited 5 s is not ready until it stops lagging.

**Test.** `TestNewcomersThatLagKeepNoDeadVoterSeated`.

**Failed.** CR11's test then timed out once. A new voter sent the last newcomer 1 MB of a copy on a 0.4 Mbit/s uplink, which is [HO7](HO7-a-copy-holds-up-votes.md). That test's newcomers now supply no copies, and its first form is kept, marked.

**Cost.** Such a repair is 5 s later, and the laggards are seated by a further change.
