# FO3: dead standbys hold an upgraded arc's rules back

**Open.** Standbys that die just before an upgrade with no stop can keep their arc on the old rules for an hour.

**In full.** If standbys die just before an upgrade that needs no stop, and that is much of a small ring, their arc keeps the old rules until they lose their places. That took over 7 minutes, and by the code can take an hour. The arc serves meanwhile. The upgrade to this release is not of that kind.

**Concerns** stewards.

**Found by** a tester of [FL2](FL2-an-old-standby-keeps-an-arc-out.md)'s fix, which caused it, on real processes in 4 runs of 4. Before that fix the rules rose within 30 s.

**Cause.** The rules now wait for every member's contact to name them. While much of the ring is out of reach, an absent standby keeps its place.

**Why the fix stays.** FL2 kept a whole arc out with every peer running, which is worse than late rules.

**To try.** Report an absent standby as unwilling once all the voters have newer rules, though its contact is not known. That changes who is seated, so it needs its model and the searching liar. It was not tried.

**Test.** `TestRulesRiseSoonAfterTheVotersHaveThemThoughTheStandbysAreDead` is marked. It is now among placement's tests, since no whole peer can run newer rules than the live ones.
