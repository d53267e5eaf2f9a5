# R391: a quick handoff erased an arc's past

**Found** by a tester of [R32's fix](R32-backups-of-an-earlier-epoch.md#after-2000-terms).

**Showed.** One voter of four was off, and the others ran `leave` as four newcomers started. The first came back and stayed out of the arc for good. No write was lost.

**Cause.** A newcomer stored milestones only after 3 s if a voter was silent, and the handoff came sooner. It then asked its new fellows, who knew no more, and all took an empty past for the whole.
The older pages were lost however long the newcomers had waited, since only members fetch those.

**Fix.**

- A newcomer stores what more than f voters agree on at each answer, and takes a page with no gap without waiting for the silent.
- After a handoff it asks the voters of the epoch that ended, who answer from its archive. It turns to its own cohort once they have given nothing for a minute.
- Meanwhile it does not answer about pages that it still awaits, since a later newcomer would take that for their absence.
- A leaving peer stays while it is asked.

What frees a holder is unchanged: more than f voters must show its last block.

**Tests.** `TestAnArcsPastOutlivesAHandoffThatReplacesEveryVoter`, each case with and without a restore, and `TestQuestionsCannotHoldALeavingPeer`. On real peers the tester's sleeper now rejoins and takes a seat.

**Cost.** `leave` ends up to 10 ms later for each milestone of the peer's last answer, which is 41 s for a full one, and at most 3 minutes after the handoff. The handoff itself is no slower.

**Not taken.** Storing at each answer alone leaves the older pages, and answers that come after the handoff. Seating only newcomers that have the whole past would keep a dead voter's seat empty for minutes on a slow line.

**Left.** A newcomer that restarts forgets whom it was asking, and asks its own cohort. If nearly all do so at once, the rest of the past is lost ([R301](R301-older-than-the-past.md)).
