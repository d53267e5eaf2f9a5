# D5: one member could crowd out the others

**Fixed.** A reader of the design found it. It was shown in tests, and not on real processes.

**Cause.** A peer's limits went by the app's card, which all passes share, even those of removed members.

**Fix.** Within a card's share, each limit now tells passes apart. An app gains nothing by making more of them.

| Limit | Now |
|---|---|
| The loop's turns | passes share their card's turns equally, by the time that they take |
| Requests, connections, sessions and bytes to give up | those of the card's pass that has most |
| Reads that are refused while answers queue | judged by the pass's own answers |
| A relay's budget | a pass gets a quarter of its card's, and busy passes together leave a quarter of its burst to quiet ones |
| Pending entries | 512 KiB for a pass at each voter, unsigned steps included |

**Tests.** `TestOneMembersFloodHoldsUpNoOtherMember`, `TestTheMemberThatHoldsMostGivesSomethingUp`, `TestOneMemberCannotSpendItsAppsRelayBudget`, `TestOneMembersProbesLeaveRoomForAnothers`, `TestSeveralMembersFloodsLeaveARelayRoomForAnother`, `TestAPassWithManySessionsEndsOnlyItsOwn`.

**Cost.** A member gets 0.5 MB/s through one relay, where it had up to 2.

Busy passes share what is left of a relay's budget by chance, and only the app's own file can make more of them.
