# S6: liars with no vote kept dead voters seated

**How it showed.** Four standbys told six voters "ready" and the rest "behind", and a dead voter stayed seated for good. Ten strangers that told half of the voters "ready"
and the rest "declined" stopped an arc.

**Cause.** Each voter named only as many peers as its own view lacked, and a peer that said "ready" filled that place for ever. So no stranger got q reports.

**Fix.** Three parts, under rules 5.

- A report that names a stranger also agrees to any nearer one, which then needs only f + 1 reports. A liar that deceives more than f voters is simply seated, as its position allows.
- A peer that a voter has reported for 15 s in vain, or that has twice broken off, keeps its turn but no longer counts. The voter invites and names the next too.
- Any entrant may take a seat that would stay dead.

The first part is what makes the second safe. Without it, liars could wait until f + 1 honest voters had reached a far accomplice, and report only that one.

**Tests.** `liars/two_faced_test.go`, and `TestAStrangerIsNotLeftOutForAFartherOne`. The four standbys now cost 62 s.

**Cost.** A lying voter that seems absent to 7 to 12 voters makes them widen the search in vain. So at most 2(f + 1) strangers are discounted for having been reported.
More liars than that, all nearer than any honest stranger, could capture the arc by behaving. Arcs on rules 4 keep the bug until their voters are upgraded.
