# R64: a recalled yes made an honest coordinator's block invalid

**How it showed.** Voters refused what `Fill` had picked from entries that were each admitted, as in T5.

**Cause.** Two things. An arc on rules 4 admitted a resolution with both a recall and a plain yes from one arc, and `Only` kept just the recall, which those rules ignore.
Anyone could send that. And a recalled yes names two transactions, so a lying arc could make it a stranger's vote on whatever `Pack` pooled it with.

**Fix.** `Only` keeps one yes of each sort. An entry that cites a recall is packed alone.

**Tests.** `TestAResultAboutTwoAttemptsSpoilsNoBlock`. The case under rules 4 ended when those [stopped taking requests](../frozen-rules.md).

**Cost.** None that matters: only large transactions are recalled.
