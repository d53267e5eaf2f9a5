# PC9: while an arc's time lags, a write of unknown outcome can land minutes late

**Open.** A write of unknown outcome can land after its arc has served for a minute, if more than f voters' clocks have gone back, or by up to 5 minutes if the coordinator lies. A resend under the same request id is safe.

**Concerns** saved data.

The tester who checked the promises found it, with one slow clock. An add waited in a paused peer's socket, was repeated after 90 s under a new id, and then applied too.

**Cause.** A deadline goes by the blocks' time. That stands still until the coordinator's clock reaches it, and voters allow it to lag theirs by 5 minutes.

**Done.** A coordinator whose clock is over 15 s behind those of enough voters to certify its blocks dates them by theirs, which it knows from their hints. That holds under rules 6 too. If such blocks fail in two terms, it goes by its own again.

**Not tried.** Voters could depose a coordinator that lags. But with one voter down and one slow, of four, only the slow one can coordinate. While time stands, an old attempt and a new one have the same dates.

**Tests.** `TestNoWriteLandsMinutesLateThoughMostClocksGoBack` shows what is left, and `TestNoWriteLandsMinutesLateUnderACoordinatorWithASlowClock` what is fixed.

**Cost.** A coordinator whose slow clock is put right may lose its term. That was not measured.
