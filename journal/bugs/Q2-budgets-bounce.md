# Q2: `audit-budgets` kept its promises only because it stopped early

**How it showed.** With six more minutes, voters changed over 5 minutes after churn on six seeds of six, and on one an arc went back to a peer that had dropped it.

**Cause.** A peer that had shed an arc offered it again after the dwell, and was invited back at once.

**Fix.** [S10](S10-timers-change-cohorts.md) ends the change. Outside a window, a voter first asks a nearer stranger without inviting it. One that has had the arc says so, and is invited only at the next churn, or if the arc is under its floor.

**Test.** `TestAnArcGoesBackToAPeerThatShedItOnlyForChurn`.

**What failed.** Having voters remember former members. Three that had come later did not, and their invitations were enough for a copy.
