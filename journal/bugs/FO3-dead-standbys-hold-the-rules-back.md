# FO3: dead standbys hold an upgraded arc's rules back

**Open.** If standbys of version 0.4 die just before an upgrade, and that is much of a small ring, their arc keeps the old rules until they lose their places. That took over 7 minutes, and by the code can take an hour. The arc serves meanwhile, without the fixes that need rules 7.

**Concerns** stewards.

**Found by** a tester of [FL2](FL2-an-old-standby-keeps-an-arc-out.md)'s fix, which caused it, on real processes in 4 runs of 4. Before that fix the rules rose within 30 s.

**Cause.** The rules now wait for every member's contact to name them. While much of the ring is out of reach, an absent standby keeps its place.

**Why the fix stays.** FL2 kept a whole arc out with every peer running, which is worse than late rules.

**To try.** Report an absent standby as unwilling once all the voters have newer rules, though its contact is not known. That changes who is seated, so it needs its model and the searching liar. It was not tried.

**Test.** `TestRulesRiseSoonAfterTheVotersHaveThemThoughTheStandbysAreDead` is marked. It passes if the rules go by the voters alone.
