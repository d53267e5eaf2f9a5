# R147: a censor that answers large writes only after the deadline keeps its role

**Open.** A lying coordinator can make writes of over 16 KiB, or with timeouts under 700 ms, miss their deadlines, and keep its role.

**In full.** A lying coordinator can answer an app's writes of over 16 KiB only after their deadlines, or drop those of 2 MiB that have only 5 s, and keep its role. So it can with small writes whose timeout is under 700 ms. A slow liar looks like a slow uplink.

**Concerns** apps.

**Shows.** [R140](R140-answers-too-late.md)'s liar, with writes of 100 kB. The app saves none.

**Cause.** A large write is due after its client has given up, and any receipt pays the debt. Only the two or three voters that its client turned to see it in time, which is too few to end a term.

**Test.** `TestACensorOfLargeWritesThatSparesWithdrawalsLosesItsRole`, marked. `TestACensorOfLargeWritesThatSparesWithdrawalsFalsifiesNothing` shows that no answer is wrong. A censor that also holds back the [withdrawals](../withdrawals.md) of those writes is caught, since they are small.

**Small writes.** A censor that saves only some of them is [R947](R947-one-write-in-four.md).
With a timeout of 500 ms, R140's censor kept its role on two seeds of three. From 700 ms to 4 s it lost it, on two of two.

**Not built.** R140's rule, as it stands, would let one app depose every coordinator with writes of 4 MiB that no home uplink spreads in 5 s. It needs a least time that grows with the size, and then covers only writes up to about 200 kB.
A client that waits until its write is due is not affected. One that gives a write of 2 MiB only 5 s never turns to another voter, so a censor can simply drop it.

**Failed.** R140's rule for writes of up to 128 KiB, shared at once while their app is starved. The test still failed, even at 20 kB. And an honest arc on 3 Mbit/s, offered too many writes of 100 kB,
went from 39 saved and no failover to none saved and 12, and lost a seventh of another app's small writes.

Voters were also made to end every term after a minute. The marked test then passed, but that hands the role to each liar in turn. `TestCoordinatorThatOnlyPassesTheRoleOnStopsGettingIt` had a wait of 13 s, where it allows 1.
`TestSlowCohortStopsBlamingItsCoordinators` and `TestStarvedVoterIsNotFramed` failed too. A rotation that blames nobody was not built. It would still give liars their share of the time.
