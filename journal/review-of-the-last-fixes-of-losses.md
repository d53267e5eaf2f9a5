# Review of the last fixes of losses

These changes landed last, and were read by someone who wrote none of them. Verdicts are from reading, unless a run is named.

## Leaving a made-up cohort (R714)

| Case | Verdict |
|---|---|
| Within the bound | Sound. The scout's id is drawn after the peer held its cohort, so only that cohort or a descendant can commit it. `models/scout.pml` holds, and three weaker rules are refuted. It assumes agreement, and has no splits or leftovers |
| Homes were restored | **A loss**, reproduced and fixed: [R820](bugs/R820-scout-drops-the-last-copy.md). A holder at epoch 8 dropped the last copy of a saved write for a history at epoch 3 |
| A late anchor whose keys then leak | It met the same code, so the same fix keeps whole copies and their votes. Not run |

The first try at that test showed no loss, since the restored homes had passed the holder's epoch. The test now checks that they have not.

Asking the voters in office about the holder's last block would not do: they deny a made-up block and a forgotten one alike. So the price of the fix is that a lured peer with a whole copy needs its owner.

## The rest

| Change | Verdict |
|---|---|
| Refusing old clients in words | No fault. It needs an app's card, answers only with a lineage or a fixed refusal, and ends with the handshake's time. 300,000 mutants of reads and submits caused no panic |
| TCP lanes, and the Background class | No fault. Both run on the loop, lanes are bounded, and neither bulk class can starve the other |
| Unsettled writes across runs (R493) | No fault. Each file has one author, and others only shorten it |
| Searching an empty app again, and R733 | No wrong answer found |
| The mark's extended attribute (K3) | No false alarm found. It is set only after the sync that it counts |
| Stalls, `cutSamples` and `IsWhole` | No fault |

## Leads, none reproduced

- After a restore, a scout still has a peer with no whole holding delete its ended epochs' blocks and redate its released data, which can then go as a spare.
- The note of the last epoch held can go down once a peer has left one history for another. If the stewards then chose the first, it might sit there again without counting as wiped.
- An old client's 64 frames are decoded and answered outside its card's budget for requests.
- While a search of an empty app cannot finish, `wantedAt` stays old, so later requests do not wait even for their own keys' pages.
- A file of unsettled writes stays until some run hears from their arcs.
- A partial export that is damaged ahead of its heading passes for whole.
- Off Linux the lab reads no CPU time, so it puts all lateness down to the machine.

## Old tests that were changed

| Test | Verdict |
|---|---|
| R733's and R714's, unmarked; the far clock's new case; the false heir's reason | Stricter |
| The stub link and start time in `txntest`; the planted removal of `Follows`; `ringstress`'s additions | As strict |
| The stall test and the checker's input | Stricter about the process's own work. Looser in excusing the machine's stall before the call, which is right, since the timeout has not begun |
| Refused writes on a full disk | Stricter than the doubling that it replaced. Looser than in 0.3 only where a ring with room is slow too |
| `TestNothingOfAMadeUpCohortKeepsAPeerOutOfTheTrueOne`, changed by this review | Its whole copy now leaves by `rejoin`, where it left unasked. It must still vote in the true arc |
