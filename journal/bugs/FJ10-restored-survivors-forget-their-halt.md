# FJ10: survivors that go back to before their halt let the replaced generation serve

**Open.** If some of a recovery's survivors go back to snapshots from before it, and meet only the voters that it left out, the replaced cohort can serve old values and confirm writes that are lost. That needs no `--accept-loss`.

**Concerns** saved data.

**Found by** a tester of the fixes to recovery, on real processes.

**Cause.** A snapshot erases the halt. The voter [doubts its disk](K3-old-disks.md), but takes the word of f + 1 seated voters. Those may be the ones that were left out, if their machines have not restarted and 12 hours have not passed.

**Test.** `TestRestoredSurvivorsDoNotBringBackTheReplacedGeneration`, marked.

**To try.** Have `Roll.Settled` demand a seated majority for such a voter, since every recovery halts one. In a trial, this test then passed, as did the node's tests of power cuts and the searching liar.
It still needs its model, and the scenarios and trials with power cuts. An arc would wait for every member once 10 voters of 19 had rebooted or were away, and not 13. With four voters, one dead and one rebooted would be enough half of the time.
