# CK5: a voter whose clock is put right does not get its vote back

**Open.** A peer whose clock is put right may have no vote until the next churn.

**In full.** A voter that gave up its seat for a wrong clock may have no vote until the next churn once the clock is right, so the voters are not the nearest peers. Nothing is lost, and every seat is filled.

**Concerns** volunteers.

**Found by** a developer who ran the trial `clocks`, on real peers. The fix for [PC24](PC24-a-wrong-clock-was-a-hidden-absence.md) caused it.

**Showed.** In `ringstress/run.sh clocks -seed 656280`, two voters were a year behind for 32 s, and were relieved after 20 s. Once right they got no vote in three arcs of four, and `settles_in_60s` broke. Just before 535b1a74 the trial passes, and no voter changes.

**Cause.** Such a peer declines the arc, and voters cannot tell that from a lack of room. So the two rules that damp a swinging budget apply to it:

- Voters date the churn 30 s before the refusal (`windowAfter`), and the end of a refusal is no churn. The window has closed when the peer is ready again, so it stands by.
- The peer remembers that it shed the arc (`noteShed`). If the arc has all its holders, it gets no copy until a voter is lost.

In the simulator, a clock that was a year out for 10 s cost no seat, and after 30 s the seat came back. After 1 or 20 minutes it had not come back 11 minutes later. It did within a minute of another voter's death. Fast and slow clocks fared alike.

**The check is right.** The manual lets a peer whose offer grows stand by, and the trial excuses peers with small budgets. But the brief wants the nearest peers, and this one has room, the right time and a quick copy. So the check is unchanged, and `clocks` fails.

**Tests.** `TestAVoterWhoseClockIsPutRightVotesAgain` is marked. It passes just before 535b1a74.

**What failed.** These ran in the simulator, on one seed with four voters.

| Rule | The marked test | Changes of voters in 30 minutes, if one clock goes wrong or right every 90 s |
|---|---|--:|
| Today's | fails | 1 |
| An arc that is declined for the clock is not remembered as shed | fails | not run |
| That, and the end of any refusal is churn | passes | 20 |

The last passed placement's tests, and was not kept. The arc bounces with the clock, and by reading any peer could reopen the window just by changing its answer. It changes who is seated, and had neither its model nor the searching liar.
Undoing PC24's fix is worse: a wrong clock could then stop an arc.

**To try.** The last rule, only for a refusal that names the clock, and with a dwell that doubles each time, as reach has.
