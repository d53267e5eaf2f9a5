# R174: a wiped voter lost its seat, and got it back after the minute

**How it showed.** A sweep of seeds found it: `audit-budgets` with seed 430028 broke `settles` in three arcs at 5925071. A wiped voter lost its seat 15 s after churn, and took a sound voter's at 62 s.
Later commits played that seed differently, and hid it.

**Cause.** A voter with no copy [leaves questions unanswered](S9-copying-voter-barred.md), so that it is replaced. Its first answer afterwards ended a long silence, which the voters took for a return.
That opened their window again. They also asked it ever more seldom, so that answer could come a minute late.

**Fix.** A peer that has said that it is copying has not gone, and its next answer is no arrival. It says so to the standbys too. It is asked again as soon as it has lost its seat.

**Tests.** `TestAWipedVoterIsNotSeatedAgainLate`, in which the voters changed at 69 and 70 s. The seed is still replayed. Of 18 mixes of standbys, absence and size, 7 failed before and none does now.

**Cost.** Such a voter stands by until the next churn if its copy takes over 45 s, like any newcomer.
