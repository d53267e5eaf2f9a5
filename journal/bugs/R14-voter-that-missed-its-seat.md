# R14: retired keys could borrow the signature of a voter that missed its seat

**How it showed.** By reading [Y4](Y4-borrowed-signature.md)'s fix, and then in a test. An honest peer is cut off as it gets a seat, and hears neither of that nor of the checkpoint. More than f leaked keys of a retired cohort have it sign for one that they made up. With f liars in its true cohort, a client that has the checkpoint believes the made-up one.

**Cause.** A skip counted every voter of the trusted cohort, and only those that know of their seat refuse a path that goes round it. A voter that traced a path from its own seat counted its fellows in the same way, so it could be lured next.

**Fix.** From a cohort of rules 5, a skip counts only the voters that signed both certificates. A voter stores which of its fellows it has seen sign, and needs more than f of those, or more than 2f of any.

The second release shortens paths by the old rule. A peer that is sent such a path looks the arc up among its holders. A receipt with one still verifies, and is marked `Retired`.

**Tests.** `TestRetiredKeysCannotBorrowTheSignatureOfAVoterThatMissedItsSeat`, `TestAVoterBelievesOnlyFellowsThatKnowOfTheirSeats`, `TestAPathThatTheSecondReleaseShortenedIsBelievedOnlyIfAllowed`.
The lab's forgers now add their own signatures to the link that they skip from, as real ones would. `TestAPeerLooksAnArcUpWhenItIsSentAPathOfTheSecondRelease` makes its path by dropping a link; no client of that release was run.

**Cost.** Paths are about twice as long: 1,218 links after 90 days, where they had 554. They pass 2 MiB, the most that the second release receives, after about two months with no checkpoint.
Of 719 seats in a week of churn, 34 cannot be traced from the path alone, where none could not before. That was measured before [R243](R243-sleepers-that-cannot-trace.md), which makes it rare. Such a peer needs its fellows' word, or stays out of the arc until the next checkpoint.
So a sleeper also asks a cohort that it cannot trace whether it is a [rival](R32-backups-of-an-earlier-epoch.md), or it would not warn of one.

The promise check saw new clients' answered writes fall from 92% to 76%, in the last window of `lanternfield` at 100 peers with a checkpoint of 90 days. That run was repeated at 0e599bb, and again with `knowing` made to count everyone:

| New clients' writes that were answered | calm | refill | healed | after |
|---|---|---|---|---|
| With this fix | 77.8% | 91.9% | 65.0% | 76.3% |
| Without | 95.6% | 98.3% | 79.7% | 82.8% |

So the longer paths cost 6 to 18 points in those windows. Other clients' writes in the calm window also fell, from 100% to 91%. It is one seed, and the other 9 points of the last window were not traced.

**What stays.** Stored paths of rules 4 would fail the new rule, so a skip from such a cohort still counts every voter. That ends with the first checkpoint that names cohorts of rules 5.

**What failed.** No rule for the peer alone can do it. If the leaked cohort is the last that it knew, the true heir and the made-up one look alike.
