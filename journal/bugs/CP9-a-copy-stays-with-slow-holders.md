# CP9: a copy stays with the slow holders that heard of it in time

**Open.** A copy can stay with slow holders, and take many times as long as it need.

**In full.** A copy uses only the voters that heard of it in time. If those have slow uplinks, it can take many times as long as it need. Nothing is lost.

**Concerns** volunteers.

**Shows.** A copy of 100 MB took 567 s from two holders of 0.8 Mbit/s, while one of 50 Mbit/s sat idle. It usually takes about 25 s.

**Cause.** A copy is of one height. A voter that has passed that height when it is asked has no snapshot of it, and never serves. More than f vouchers are enough to begin, and a copy that makes any progress never picks another height.
Here 8 of 19 voters served. Six of those were behind relays, which are used only if no direct holder serves well.

**Found** when [a change of acknowledgements](../cost-of-a-peer.md#acknowledgements) shifted the timing of `TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow`, on one seed of 24. It happens without that change too.

**A fix** might start again at a new height when few voters serve and the copy's own line has room. What has been copied would be kept. It was not tried.

**Test.** `TestACopyUsesFastHoldersThatHeardOfItLate` keeps the questions from six fast voters until they have passed the height. The copy takes 93 s, against 10 if they have not passed it.
