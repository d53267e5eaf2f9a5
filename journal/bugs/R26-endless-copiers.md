# R26: strangers that never finished a copy held up a seat

**How it showed.** In an arc of 1 MiB with no standby, the six nearest strangers all said that they were copying. A dead voter stayed seated for 98 s.

**Cause.** A voter cannot tell such a peer from an honest one on a slow link, and invited f more only once the seat had had no taker for a minute.

**Fix.** It invites them after 5 s. Nobody is passed over sooner: the nearer ones stay invited, and the nearest that is ready at the last call takes the seat.

**Test.** `TestStrangersThatNeverFinishACopyDoNotHoldUpASeat`.

**Cost.** An arc that has lost a voter and every standby makes up to six more copies at once. A liar among those seven strangers gets the seat while the others copy, as a lying standby would.

**Left.** More than f such strangers still cost a candidate's full time for each six. That many could capture the arc by behaving.
