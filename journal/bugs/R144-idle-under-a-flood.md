# R144: an overloaded arc stood idle

**Showed.** `TestGreedyAppNeitherStarvesOthersNorDeposesTheCoordinator` saved 748 writes where its disks allow about 1,200, and was a listed failure. One block in four was empty.

**Cause.** Writes that the coordinator had refused waited seconds for their retries. They still counted against the client's limit for that arc, so it sent nothing new either.

**Fix.** Each receipt offers its place to one refused write, once for each write.

**Test.** The same, which now saves 1,260 to 1,303 on three seeds. With the other fixes it passes without this one, so `TestAReceiptOffersItsPlaceToARefusedWrite` holds the rule.

The list's other line was `home-ledger`'s `settles`. That passed before any of these changes, with no change of term in its last minute. The list is now empty.
