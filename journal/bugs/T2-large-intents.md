# T2: a large transaction kept its keys locked for minutes

**How it showed.** 2 MB across 8 arcs was saved, and two keys stayed locked for over two minutes while the peers sent 1.1 GB.

**Cause.** Each arc's finisher sent the whole transaction to every other arc, gave up after 5 s, and began again behind its own queue.

**Fix.** Under rules 5 a finisher asks for a yes by the attempt's hash (`txn/recall.go`), and sends the whole only to an arc that has none. It resolves only its own arc, keeps its votes
from turn to turn, and gives a large transaction longer turns. A recall is an ordinary probe to older voters, so it needs no new step.

**Tests.** `TestALargeTransactionFreesItsKeys`, `TestALargeTransactionIsFinishedWhetherOrNotTheOtherArcHasIt`, `txn/recall_test.go`. On seeds 1 to 3 every key was free at the first look, after 25 s, and the peers had sent 57 to 176 MB.

**Cost.** An arc that has not voted is asked twice.

**What failed.** Longer turns with the votes kept, and no recall, still left two keys locked at 60 s.
