# J38: `settles` breaks on machines that pause (also CO1)

**Fixed.** Where machines pause, an arc's voters name different coordinators for a few seconds, long after churn has stopped. The lab reported that as minutes without settling.

**Found by** [runs on separate hosts](../separate-hosts.md), where up to 51 of 256 arcs were late. A tester of coordinators traced it, as CO1.

**Showed.** Five real peers were each stopped once for 4 s, a minute after the last churn. `settles` reported 79 s, though every write was answered and the longest outage was 0.74 s.
Among 320 simulated peers that pause, 32 of 33 disputes lasted one or two rounds of samples, and one lasted four.

**Cause.** A pause rightly ends a term, and the checker knew only of the faults that the lab made. It took a paused peer's last report for its present view, and printed when the last dispute ended, not how long it was.
The large real runs were not judged again, so they may have other causes too.

**What failed.** Allowing any dispute 10 s passes, but could hide a role that moves for ever.

**Fix.** The record has each pause of 100 ms or more. The simulator knows its own. A real peer's process notes when it wakes late by more than the processor time that it used, so a peer that hangs has no excuse.
Until 1 s and one sample after its pause, a voter may name any running voter as coordinator, and any may name it. All others must agree, and no pause excuses a late change of voters. Nor may voters differ for over 10 s longer than they agree: reviewers found that brief pauses could hide a dispute for ever, and then that one agreeing sample in twelve, or a change of standbys, could. A failure now says how long the dispute lasted.

**Test.** `TestAnArcSettlesThoughItsMachinesPause` on 20 seeds, and `TestAPauseExcusesOnlyTheDisputeThatItCauses`. The tester's five real peers now settle in 35 s.
