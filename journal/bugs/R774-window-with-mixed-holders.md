# R774: a copy's window collapsed when only some holders were slow

**Fixed.** It was found in review, before it was merged. From 16 holders at 0.8 Mbit/s and 3 at 50, 100 MB took 200 s, against 38 s with a fixed window and 29 s now.

**Cause.** Every piece was judged by the quickest that any holder had ever sent, so slow holders passed for a full downlink. One liar's quick piece would do.
Now a slow piece that a prompt one overtakes does not narrow the window, and the best time is measured again whenever the window is least. See [copy speed](../copy-speed.md).

**Test.** `TestACopyFromHoldersOfMixedSpeedsKeepsItsWindow`.
