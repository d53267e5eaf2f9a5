# R430: a withdrawn report is used when the coordinator's role comes back

**How it showed.** The promise check's `ringlab sim scenarios/audit-healing.json --seed 30007`, at 7534f7d, broke `settles`. Two nearer newcomers had whole copies 7 s after churn stopped, and never got a vote. Nothing was lost.

**Cause.** A voter withdrew its report only from the coordinator of the moment. The second release does the same.

1. At 58.3 s a voter that briefly could not hear two others sent a report, which named neither newcomer. It withdrew it 0.1 s later, but the role had just moved on.
2. The role came back to the first coordinator, which keeps a report for 24 s.
3. At 68.3 s four of the seven voters had named both newcomers. The old report made five, a super-majority, which agreed only on two standbys. The other three voters would have reported 5 s later.
4. That change counted as the second since the churn, so the window closed and the newcomers stood by.

**Fix.** A voter remembers whom it sent a report to, and withdraws it from all of them. With only that added to 7534f7d, the seed settles.

**Test.** `TestAReportIsWithdrawnFromAFormerCoordinator`. Later commits play the seed differently, and pass it without the fix.

**Cost.** One more message for each former coordinator, when a report is withdrawn.

**Not shown.** A withdrawal is sent once. If a broken link loses it, the report stands for its 24 s, and might do the same harm. No run has shown that. A restart does leave the report standing: see [R472](R472-report-outlasts-a-restart.md).
