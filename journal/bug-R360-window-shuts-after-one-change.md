# R360: a change just before churn stops can cost a nearer peer its vote (open)

**How it showed.** The promise check's sweep found it: at 7534f7d, `ringlab sim scenarios/audit-healing.json --seed 30007` broke `settles` in one arc of 16. Two nearer peers had whole copies
before churn stopped at 50 s. They only stood by, and had no vote when the run ended 88 s later. Nothing was lost.

**Cause.** Voters change at most twice after churn, and count a change that came up to 4 s before the last churn that they noticed (`placement/window.go`). They changed at 41 s, and a voter last noticed churn at 44 s.
The change at 62 s seated only two returning voters. That was the second, so the window shut. Why that change left the newcomers out was not traced.

**Test.** `TestNewcomersThatAreReadyAsACutHealsGetVotes` replays the seed. Later commits play it differently and pass, though the rule is the same, so it needs a case of its own.

**What failed.** No fix was tried.
