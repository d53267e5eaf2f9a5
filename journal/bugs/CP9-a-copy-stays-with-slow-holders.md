# CP9: a copy stays with the slow holders that heard of it in time

**Fixed.** A copy used only the voters that heard of it in time. If those had slow uplinks, it could take many times as long as it need.

**Concerns** volunteers.

**Showed.** A copy of 100 MB took 567 s from two holders of 0.8 Mbit/s, while one of 50 Mbit/s sat idle. It usually takes about 25 s.

**Cause.** A copy is of one height. A voter that has passed that height when it is asked has no snapshot of it, and never serves. More than f vouchers are enough to begin, and a copy that makes any progress never picks another height.
Here 8 of 19 voters served. Six of those were behind relays, which are used only if no direct holder serves well.

**Found** when [a change of acknowledgements](../cost-of-a-peer.md#acknowledgements) shifted the timing of `TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow`, on one seed of 24. It happens without that change too.

**Fix.** A copy that still needs over a minute, and whose height a quarter of the voters had passed, goes on at a later height. It keeps what it has.
That costs the vouchers another scan, so it is done once for each copy. With fewer late voters than that, a copy still goes without them.

**Test.** `TestACopyUsesFastHoldersThatHeardOfItLate` keeps the questions from six fast voters until a write has taken them past the height. The copy took 96 s, and now takes 65.
The marked test asked for 60, which no fix could give: the same write makes the holders trickle, so the copy takes 64 s even if nobody is late. It now allows a tenth more than that.
