# S9: an honest voter was barred while it copied its arc

**How it showed.** A wiped voter was barred after 135 s, with 154 of 200 MB copied. Its copy stopped, and the voters changed again 17 minutes later.

**Cause.** A holding with no replica drops summonses, and a peer that is up and does not answer them is charged.

**Fix.** Such a voter tells its cohort every 4 s that it is copying, which ends any summons. It leaves placement's questions unanswered, so after 30 s it is unseated as absent and goes on copying as a standby.
A liar gains nothing by saying so, since answering summonses already kept it from being barred.

**Test.** `simring/wiped_voter_test.go`.

**Cost.** A new message, which older peers skip: they may still bar it.
