# J28: an app with no room for a refusal's mark got no verdict

**Open.** A write in doubt can keep its keys unusable while one of its arcs is out, if that arc's clocks were over half an hour ahead.

**In full.** If one arc's clocks are over half an hour ahead and it goes out, a client with a write in doubt across it cannot use that write's keys in other arcs until it is back. Nothing is lost.

**Concerns** apps.

The other arcs refuse to withdraw so far ahead, since the mark would take the app's room for refusals until that date. `TestAWriteThatAnArcFarAheadDatedIsWithdrawnWithoutThatArc` is marked. Taking such a withdrawal from any sender but a member, while the app's overhead is under 256 KiB, passed that test.
It was undone, since it fails `TestAWithdrawalLeavesNothingForLong`: a damaged note or a device could leave marks that never go.

**The rest is fixed.** A review suspected it, and a test of one arc showed it. After its quota fell, an app with over 8 MiB of remembered requests was told to wait for each write and each withdrawal, until those requests lapsed.

**Cause.** As in [ME7](ME7-past-its-budget-a-member-hung.md), a no is final only with a mark, and there was no room for one.

**Fix.** Under rules 7 such a write's mark may use half of the account that probes' marks have. That is over 3,000 at a time, and each lapses with its deadline. An app that has filled its room with marks alone still waits for those to lapse.

**Tests.** `TestAnAppThatIsFarOverALoweredQuotaIsToldFullAndCanWithdraw`.

**Cost.** Such an app's probes may have only half of their account.

**Rejected.** One floor for the whole app, as a member has in a group, would have to follow the arc through its splits.
