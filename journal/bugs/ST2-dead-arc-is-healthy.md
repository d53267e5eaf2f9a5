# ST2: an arc that was out counted as healthy, and `recover --all` skipped it (also ST3, E48, J21)

**Found by** a tester of the stewards' commands, on real processes.

**Shows.** Two of four voters lost `data/` and ran again. Every read was refused, and `health` and `recover --all` exited 0. They did the same for about 10 s after two voters lost power.

**Cause.** Both went by one holder's word on who answers its pings. That is stale after a power cut, says nothing of who can vote, and may be a lie.

**Fix.** Each arc must commit a transaction that changes nothing, as it does for a checkpoint, or it is out. `recover` also takes an arc that answers reads and commits nothing.

**Test.** `TestAnArcWhoseRunningVotersCannotServeIsOut`. `TestTheStewardBringsBackAnArcThatLostItsSuperMajority` again recovers straight after its kills (E43).

**Cost.** One block in each arc for each survey, and a wait of `--timeout` if some arc is out.

**Failed.** A proved read costs no block, but passes an arc whose voters' states differ (LK1). A report of blank and halted voters would still be one holder's word.

**Left.** A gateway's status page still draws holders' word. It decides nothing.
