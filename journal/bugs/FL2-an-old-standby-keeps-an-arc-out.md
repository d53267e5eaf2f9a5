# FL2: a standby of version 0.4 kept an arc out after its voters rebooted

**Found by** a tester of peers, on real processes.

**Showed.** Four voters were upgraded one at a time, and their standby was not. After they rebooted, the arc was out for the 75 s that it was watched, in 3 runs of 3. It served within 2 s of the standby's upgrade.

**Cause.** The rules rose once the voters had them. The old standby gave its copy up, but stayed a member. Voters that doubt their disks [wait for every member](../waiting-after-a-power-cut.md) to show its highest certificate, or to say that it has no copy.
With no replica the standby answers no probe, and version 0.4 says only that it has not halted.

**Fix.** A voter reports newer rules only once every member's signed contact names them. When all the voters' do, it reports a standby with older ones as unwilling, and invites no such stranger.
So one handoff drops the old standbys, and the next raises the rules. How a cohort follows from the reports is unchanged, and so is the wait.

| Not taken | Why not |
|---|---|
| Drop the standbys in the handoff that raises the rules | Each fact is counted apart, so one lying report could raise the rules and keep the standby |
| Take "not halted" as the whole word of a member with older rules | A peer that was put back on 0.4 keeps its copy, and may have the last of a saved write |

**Tests.** `TestAnArcServesAfterItsVotersRebootBesideAStandbyThatLacksItsRules` and `TestAStandbyThatLacksTheNewRulesLosesItsPlaceBeforeTheyRise` failed before. The first one's standby had sent one contact with the new rules before it played an old one; now all peers begin as old.
`models/rules.pml` holds, and refutes three weaker rules. The searching liar found nothing in 546 seeds of `seats`, 126 of `full-seats`, 91 of `vacancies`, 74 of `busy-seats` and 735 of `copies`. Its liars misstate their rules, but its honest peers all have the newest.
On real processes with a standby of 0.4, the arc was out for the 60 s that it was watched, and with the fix served within 2 s.
The trial `midway` ran twice on seed 363052, on an overloaded machine, and the rules rose in both. The first run broke `serves_within_the_bound`: in the last quiet, with no change of cohort, 11 of 49 transactions on several lists were answered.
The second passed. The failure was not traced; that run's harness delivered over twice as many packets late.

**Cost.** With an old standby, the rules rise about 15 s later, after one more handoff. A dead standby whose contact no voter has delays them until it loses its place.
A lying standby can hold them back by showing voters different contacts or none, as a lying voter always could.

**Left.** A member that is put back on 0.4 is waited for like any silent one, until it has lost its place.

**Since [the stop for rules 8](../one-stop.md),** the first test went. The rule stays, for later upgrades.
