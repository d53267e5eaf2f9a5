# Review of changed checkers and trials, 4c5277ec to 71088ac9

The reviewer wrote none of them. Verdicts come from reading, unless marked "ran". No trial of ringstress was run.

| Change | Verdict |
|---|---|
| `settles`, with pauses | Stricter. One agreeing sample or a new epoch no longer renews the excuse (ran). A voter that keeps pausing may still differ for half of the time |
| `refusals_on_time` | Stricter. A late refusal on a stalled machine fails every run, and not only one that exercises the promise (ran) |
| Barred peers | Stricter. A liar may not be barred before its first lie (ran) |
| `valid_receipts`, and the planted "quorum one too small" | Stricter. Signatures are also counted apart from the product |
| `TestRefusedWritesDoNotUseUpTheLastRoomOfAFullDisk` | Stricter. A slow machine no longer lengthens its tries |
| The two stall tests | Stricter: 5 s, and not 60 (ran). Under `-race`, as before |
| CI runs the timed tests first | The same tests run, and with the same limits. They no longer meet the other packages' load |
| `recoverArcs` | Stricter. Written-off peers run until the arc has settled |
| `datedids` | Stricter. An invented id must apply once, where it had to apply twice |
| `rollbacks`, `ghosts`, `rejoin` | As strict. Rewinding the witness gives back the case of a peer that cannot tell. `rejoin` gains a check |
| `restores` | As strict with witnesses rewound, at all three sizes. With all voters' disks alone it wants a wait, which is weaker in availability by design (K3). It still allows no loss |
| `silent` | As strict. Exit 0 now fails, exit 75 must cover each arc that is out, and `publish` must then succeed. Naming too many arcs passes |
| `health` | **Weaker, with reason.** The cohort at the command's end counts too. If the dead are always replaced by then, nothing shows that `at_risk` is ever said. The exit status is judged as before |
| `TestAWatchOnASlowLineGetsWhatTakesLongerThanItsTimeout`, marked | Its text is unchanged, and it shows an open bug (CK2). The new tests keep its list as it was, and its value and group with 4 voters, not 19 |
| `earnsVote`, in the game of seats | **Weaker than its reason needs.** Any peer may say that it is private. But one liar's word has every liar taken as its cohort took it, for the rest of the game. Note it for each liar |
