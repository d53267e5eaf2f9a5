# R93: a pause of the whole ring cost newcomers their votes

**How it showed.** In `ringstress`'s `ages`, two nearer peers came back, and every peer then paused for 5.5 hours. The two stood by until the next churn.

**Cause.** The pause used up [the window](S7-late-changes.md). Since all slept together, nobody saw a peer go or come back.

**Fix.** A peer whose own timer rings over 17 s late counts that as churn, and gives the peers that it has invited their time again.
Opening the window alone was not enough: the pause had made the newcomer late, too.

**Test.** `TestAPauseOfTheWholeRingDoesNotCostANewcomerItsVote`. `ages` was not run again.

**Left.** A shorter pause still takes its length out of the window.
