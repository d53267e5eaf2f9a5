# TR1: an honest coordinator's data came to differ from its voters', and an app lost room for good

**Fixed.** No release had it. No client got a wrong answer.

**Found by** a tester, in ringstress's `doubles`, on unchanged programs. Honest voters that had never restarted logged "results differ from the certified ones" or "data differs from the voters", and copied their arc again. That was in 2 of 4 runs, and in none of 25 other trials.

**Cause.** An intent reserves room for its values, and lifting it frees what the entry's ops would take.

1. An edit with a check and a value of over 114 bytes had a yes. After a change of coordinator its vote was queued again, and its signer's retraction joined that vote.
2. The vote took the yes back. It never came to judge its ops, so the coordinator [withheld](../values-apart.md) the values from the block.
3. The coordinator had run the whole vote, and freed all the room. The voters ran it with stubs, and freed 57 bytes for each value.

So the certified state kept that room reserved, and it counted against the app's quota from then on. The coordinator alone had the right count.
Certificates cover only results and the arc's size, so nothing showed until the two counts took a different number of bytes, or a scrub came. Each coordinator in turn could have gone its own way, and more than f of them would have stopped the arc.

**How it was found.** Two guesses took 35 minutes:

| Guess | Tried |
|---|---|
| The store loses a write | 25 million gets against a model, with scans and snapshots. It lost none |
| A coordinator's block differs when it is run again | a build that runs each twice. The guess was right, but 10 real runs, 52 simulated ones and 1,500 of the liar's games missed the case. The eleventh real run had it |

What worked was a build that writes the arc's state out at the error, and again after the copy. The certified state had 1,464 bytes reserved, and no intent.

**Fix.** A vote that takes a yes back needs its values. `models/withheld.pml` had no retraction, and now has.

**Test.** `TestAVoteThatTakesAYesBackFreesAllTheRoomThatItReserved` fails without the fix, by the same two bytes as the real arc. `TestVotersRunEveryBlockAsItsCoordinatorDid` looks for its kin with drawn steps: it finds TR1 at once, and nothing else in 700 seeds.
