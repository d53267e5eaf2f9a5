# CL11: on a slow line, a key's watch downloaded for ever and gave nothing

**Found by** a tester of watches, on real peers.

**Showed.** At 2 Mbit/s, a list of 2.4 MB gave no event and no error in 90 s, and kept the line full.

**Cause.** The watch took each timeout for an outage, and asked for the same again in the same time. [V23](V23-a-groups-watch-on-a-slow-line.md) had mended only groups, and no smaller page helps with one large value.

**Fix.** Every watch takes smaller pages after a timeout, and doubles its timeout with each failure.

**Tests.** `TestAWatchOnASlowLineGetsALongList` and `TestAWatchOnASlowLineGetsALargeValueFromFourVoters` fail without it. `TestAWatchGivesNewsSoonAfterALongCut` shows that the longer timeouts delay nothing.

**Cost.** Each new state that is too large for the first timeout wastes the tries before. With 19 voters that is [far too slow](CK2-a-large-value-comes-many-times.md).
